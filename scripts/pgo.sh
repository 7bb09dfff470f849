#!/usr/bin/env bash
# Builds target/release/panorelay with profile-guided optimisation: see docs/dev/cost.md.
# An instrumented build runs scenarios/training.toml whenever that build has changed, so the profile
# is never stale. The script fails if the compiler has not used it.
set -euo pipefail
cd "$(dirname "$0")/.."
folder=$PWD/target/pgo
program=target/release/panorelay
scenario=scenarios/training.toml
footage=(--footage "$folder/footage")
build=(cargo build --release --locked -p panorelay)

fail() {
  echo "pgo.sh: $1. \`make plain\` builds without a profile." >&2
  exit 1
}

# Prints the folder with the tools of rustc's own version of LLVM.
find_tools() {
  local tools
  for tools in "$(rustc --print target-libdir)/../bin" "/usr/lib/llvm-$llvm/bin"; do
    [ ! -x "$tools/llvm-profdata" ] || { echo "$tools" && return; }
  done
  return 1
}

install_tools() {
  if apt-cache show "llvm-$llvm" &>/dev/null || ! rustup component add llvm-tools; then
    scripts/need.sh "llvm-profdata-$llvm:llvm-$llvm"
  fi
}

# Makes a profile, unless there is one of this very program and scenario.
train() {
  local inputs
  inputs=$(cat "$folder/instrumented" "$scenario" | cksum)
  [ "$inputs" != "$(cat "$folder/trained-on" 2>/dev/null)" ] || return 0
  echo "Training on $scenario"
  # Relays plan real pictures by other code than the synthetic source's.
  LLVM_PROFILE_FILE=/dev/null "$folder/instrumented" footage prepare hall --width 960 --frames 33 "${footage[@]}" \
    &>"$folder/training.log" || fail "the clip for training was not made: see $folder/training.log"
  rm -f "$folder"/*.profraw
  # On a slow machine the run is void, and still shows what is hot.
  LLVM_PROFILE_FILE=$folder/%p.profraw "$folder/instrumented" bench "$scenario" "${footage[@]}" &>>"$folder/training.log" || true
  local profiles=("$folder"/*.profraw)
  [ ${#profiles[@]} -gt 1 ] || fail "no relay left a profile: see $folder/training.log"
  # Real TCP needs a network namespace and a TUN device, which a container may not have.
  sed 's/share = 0.4,/& transport = "websocket",/' "$scenario" >"$folder/tcp.toml"
  LLVM_PROFILE_FILE=$folder/%p.profraw unshare -rn sh -c 'ip link set lo up && exec "$@"' - \
    "$folder/instrumented" bench "$folder/tcp.toml" "${footage[@]}" &>"$folder/tcp.log" || true
  grep -q 'viewers admitted' "$folder/tcp.log" ||
    echo "WARNING: trained without WebSockets, so those take more CPU: see $folder/tcp.log" >&2
  LLVM_PROFILE_FILE=$folder/sim.profraw "$folder/instrumented" sim "$scenario" "${footage[@]}" &>>"$folder/training.log" || true
  "$tools/llvm-profdata" merge -o "$folder/profile" "$folder"/*.profraw
  rm "$folder"/*.profraw
  echo "$inputs" >"$folder/trained-on"
}

# The compiler puts the functions that a profile shows to be hot in a section of their own.
check_profile_applied() {
  local hot crate
  hot=$("$tools/llvm-objdump" --syms "$program" | grep -F .text.hot || true)
  for crate in proto cc client relay transport lab; do
    [[ $hot == *panorelay_$crate* ]] || { rm "$program" && fail "the profile did not apply to $crate"; }
  done
}

llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
if [ "$(uname)" != Linux ] || ! tools=$(find_tools || { install_tools >&2 && find_tools; }); then
  "${build[@]}"
  echo "WARNING: built without a profile, so relays take more CPU. That needs Linux, and LLVM $llvm's tools." >&2
  exit
fi

mkdir -p "$folder"
ln -sf "$PWD/scripts/pgo_rustc.sh" "$folder/instrument"
ln -sf "$PWD/scripts/pgo_rustc.sh" "$folder/optimise"
RUSTC_WORKSPACE_WRAPPER=$folder/instrument "${build[@]}"
ln -f "$program" "$folder/instrumented"
rm "$program"
train
RUSTC_WORKSPACE_WRAPPER=$folder/optimise "${build[@]}"
check_profile_applied
