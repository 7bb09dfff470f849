#!/usr/bin/env bash
# Usage: test.sh SUITE...
# Runs the given suites, all of them even if one fails. The Makefile builds what they need first.
#
#   virtual-time  The crates without I/O, and the simulator. Heavy, and exact however busy the machine is
#   real-time     All other Rust tests: real processes, sockets, disks and encoders
#   known-issues  Open bugs that take real processes to show. Each is expected to fail
#   web           The player, in real browsers
#   bench         The load driver against real relays. It times freezes, so it always runs alone
#   quick         The Rust tests of `make check`
set -uo pipefail
cd "$(dirname "$0")/.."

# Cameras that tests kill leave spools behind, which do not belong in the user's home.
XDG_STATE_HOME=$(mktemp -d)
export XDG_STATE_HOME
trap 'rm -rf "$XDG_STATE_HOME"' EXIT

virtual_time='package(/^panorelay-(proto|cc|client|store|catalog|control|recorder|reader|relay|wasm|lab)$/)'
bench='binary_id(panorelay::bench)'
long_simulations='package(panorelay-lab) & (test(/^chaos::/) | (kind(test) - binary(rate_control)))'
quick="($virtual_time | kind(lib) | binary(transport)) - ($long_simulations)"

# The whole workspace is always named, since a part of it would be built again with other features.
rust() {
  cargo nextest run --workspace --locked --no-fail-fast -E "$1" \
    --config "target.'cfg(unix)'.runner = ['$PWD/scripts/with_own_state.sh']"
}

run() {
  case $1 in
    # Each test is a process with a thread pool of its own, so the pools are kept small.
    virtual-time) RAYON_NUM_THREADS=4 rust "$virtual_time" && cargo test --workspace --locked --doc --quiet ;;
    real-time) rust "not ($virtual_time | $bench)" ;;
    # Debian's modules are for its own Python.
    known-issues) /usr/bin/python3 tests/known_issues/run.py ;;
    web) npm --prefix web test ;;
    bench) rust "$bench" ;;
    quick) RAYON_NUM_THREADS=1 rust "$quick" ;;
    *) echo "There is no suite $1" >&2 && return 2 ;;
  esac
}

# On a large machine the simulations and then the known issues run beside the other suites, on half its cores and at the lowest priority.
spare_cores=$(python3 -c '
import os
cores = sorted(getattr(os, "sched_getaffinity", lambda _: [])(0))
print(",".join(map(str, cores[len(cores) // 2 :])) if len(cores) >= 16 else "")')

failed=() beside=() in_turn=()
for suite in "$@"; do
  if [[ $suite =~ ^(virtual-time|known-issues)$ && $# -gt 1 && -n $spare_cores ]]; then
    beside+=("$suite")
  else
    in_turn+=("$suite")
  fi
done
for suite in "${beside[@]}"; do
  nice -n 19 taskset -c "$spare_cores" scripts/test.sh "$suite" >"target/$suite.log" 2>&1 || echo "$suite"
done >"$XDG_STATE_HOME/failed" &
beside_pid=$!

finish_beside() {
  [ ${#beside[@]} -gt 0 ] || return 0
  wait "$beside_pid"
  mapfile -t -O ${#failed[@]} failed <"$XDG_STATE_HOME/failed"
  for name in "${beside[@]}"; do cat "target/$name.log"; done
  beside=()
}

for suite in "${in_turn[@]}"; do
  [ "$suite" != bench ] || finish_beside
  began=$SECONDS
  run "$suite" > >(tee "target/$suite.out") 2>&1 || failed+=("$suite")
  echo "The suite $suite took $((SECONDS - began)) s."
done
finish_beside

# The suites print thousands of lines, so the end names what failed, and why.
for suite in "${failed[@]}"; do
  grep -aE -A2 'panicked at' "target/$suite.out" | cut -c1-300 | tail -n 12 >&2
  grep -aE 'FAIL|TIMEOUT|SIG[A-Z]+ |Unhandled|originated in' "target/$suite.out" | cut -c1-200 | uniq | tail -n 8 >&2
done
[ ${#failed[@]} -eq 0 ] || echo "FAILED: ${failed[*]}" >&2
exit ${#failed[@]}
