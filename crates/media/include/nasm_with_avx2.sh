#!/bin/sh
# Assembles OpenH264's AVX2 code too. OpenH264 uses that only on a processor that has it.
exec nasm -DHAVE_AVX2 "$@"
