#!/usr/bin/env bash
# Usage: [SCENARIO=NAME] cost.sh TRACES [KEY=VALUE]... [-- ARGUMENTS OF BENCH]
# Runs scenarios/NAME.toml (capacity by default) with some of its keys changed, and prints what the
# relays and the load driver cost. Recordings go to $TMPDIR.
set -euo pipefail
root=$(dirname "$0")/..
traces=$1
shift
out=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$out"' EXIT

cp "$root/scenarios/${SCENARIO:-capacity}.toml" "$out/scenario.toml"
while change=${1:-} && shift && [ "$change" != -- ]; do
  grep -q "^${change%%=*} = " "$out/scenario.toml" || { echo "no key ${change%%=*}" >&2; exit 2; }
  sed -i "s|^${change%%=*} = .*|${change%%=*} = ${change#*=}|" "$out/scenario.toml"
done
# A run that is void or breaks a promise still has a report, which says so.
"${PANORELAY:-$root/target/release/panorelay}" bench "$out/scenario.toml" \
  --traces "$traces" --out "$out" "$@" >/dev/null &
driver=$!
seconds() { sed -n "s/^$1_s = \([0-9]*\).*/\1/p" "$out/scenario.toml"; }
driver_ticks() { awk '{ print $14 + $15 }' "/proc/$driver/stat"; }
measured_s=$(($(seconds duration) - $(seconds warmup)))
sleep "$(seconds warmup)"
before=$(driver_ticks)
sleep $measured_s
driver_percent=$((($(driver_ticks) - before) * 100 / $(getconf CLK_TCK) / measured_s))
wait $driver || true
node -e '
  const { cost, gaze, guards, turns, viewers, violations, void: isVoid } = require(process.argv[1]);
  const failed = Object.entries(guards).filter(([, guard]) => !guard.ok);
  console.log([
    `${cost.gbit_per_core.toFixed(2)} Gbit/s a core`,
    `${cost.viewers_per_core.toFixed(0)} viewers a core`,
    `${cost.relay_cpu_s.toFixed(2)} CPU s`,
    `${cost.relay_peak_mib} MiB`,
    `driver ${process.argv[2] / 100} cores`,
    `${viewers.admitted} admitted`,
    `gaze lag ${gaze.lag_p99_ms} ms`,
    `${(100 * turns.all.within_150ms).toFixed(1)}% of turns`,
    `${Object.values(violations).reduce((sum, count) => sum + count)} violations`,
    ...failed.map(([name, guard]) => `FAILED ${name} (${guard.value.toPrecision(3)})`),
  ].join(", ") + (isVoid ? ", VOID" : ""));
' "$out/report.json" $driver_percent
