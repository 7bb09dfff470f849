#!/usr/bin/env bash
# Cargo's RUSTC_WORKSPACE_WRAPPER for pgo.sh, which links to it as `instrument` and as `optimise`.
# Cargo keeps the results of each name apart, and builds other people's crates only once for both.
set -euo pipefail
folder=$(dirname "$0")
name=${CARGO_CRATE_NAME:-}
case $name in panorelay*) ;; *) exec "$@" ;; esac

# A profile names functions by their symbols. Those include a hash of this value, which Cargo derives
# from the wrapper's name.
command=()
for argument in "$@"; do
  command+=("${argument/#metadata=*/metadata=pgo}")
done

case $(basename "$0"):$name in
  instrument:panorelay) command+=(-Cprofile-generate -Copt-level=1 -Cdebuginfo=0) ;;
  instrument:*_media | instrument:*_ingest | instrument:*_server | instrument:*_publisher)
    command+=(-Copt-level=1 -Cdebuginfo=0) ;;
  # It only prepares a clip, on many threads, which would contend for the counters.
  instrument:*_footage) command+=(-Cdebuginfo=0) ;;
  instrument:*) command+=(-Cprofile-generate -Cdebuginfo=0) ;;
  optimise:panorelay) command+=(-Clink-arg=-Wl,-z,keep-text-section-prefix) ;;
  # Training does not run these, and code that a profile lacks is optimised for size.
  optimise:*_media | optimise:*_ingest | optimise:*_server | optimise:*_publisher | optimise:*_footage) ;;
  optimise:*) command+=("-Cprofile-use=$folder/profile") ;;
esac
exec "${command[@]}"
