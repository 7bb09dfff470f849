#!/bin/sh
# Usage: with_own_state.sh COMMAND...
# Runs one test with a state folder of its own, inside $XDG_STATE_HOME. Cameras and ingests resume
# whatever is in the default spool, so tests that shared it would take up each other's takes.
XDG_STATE_HOME=$(mktemp -d -p "$XDG_STATE_HOME") || exit
export XDG_STATE_HOME
exec "$@"
