#!/usr/bin/env bash
# Usage: wasm.sh OUTPUT
# Compiles crates/wasm, the viewer for browsers, and first gets a compiler that can: rustup's target,
# or else Debian's. WASM_RUST=debian chooses the second. Beside OUTPUT goes replay.wasm, which also plays recordings.
set -euo pipefail

output=$(realpath -m "$1")
cd "$(dirname "$0")/.."
target=wasm32-unknown-unknown
cache=${XDG_CACHE_HOME:-$HOME/.cache}/panorelay
debian=$cache/rustc-web

has_target() {
  [ "${WASM_RUST:-}" != debian ] && [ -d "$(rustc --print target-libdir --target $target)" ]
}

# The first package whose name starts with $2 among those that package $1 depends on.
dependency() {
  apt-cache depends "$1" | awk -v prefix="$2" '$1 == "Depends:" && index($2, prefix) == 1 { print $2; exit }'
}

# Debian's rustc-web comes with the standard library's source, which cargo can compile for any target.
# It conflicts with rustup, so it is unpacked into the cache and not installed.
unpack_debian_rust() {
  if ! command -v apt-get >/dev/null; then
    echo "Please install Rust's $target target." >&2
    exit 1
  fi
  echo "Unpacking Debian's rustc-web into $debian"
  if [ "$(id -u)" = 0 ]; then apt-get update -qq; else sudo apt-get update -qq; fi
  local work std llvm
  work=$(mktemp -d "$cache/unpack.XXXXXX")
  std=$(dependency libstd-rust-web-dev libstd-rust-web-)
  llvm=$(dependency "$std" libllvm)
  # shellcheck disable=SC2046 # LLVM need not depend on Z3.
  (cd "$work" && apt-get download -qq -o APT::Sandbox::User="$(id -un)" rustc-web libstd-rust-web-dev \
    rust-web-src "$std" "$llvm" $(dependency "$llvm" libz3) $(dependency "$llvm" libedit) $(dependency "$llvm" libxml2))
  for package in "$work"/*.deb; do dpkg-deb -x "$package" "$work/root"; done
  mv "$work/root" "$debian"
  rm -r "$work"
}

mkdir -p "$cache"
exec 9>"$cache/lock"
flock 9 2>/dev/null || true
if ! has_target && [ ! -d "$debian" ]; then
  if command -v apt-get >/dev/null; then limit=(timeout 120); fi
  [ "${WASM_RUST:-}" = debian ] || ${limit[@]+"${limit[@]}"} rustup target add $target || true
  has_target || unpack_debian_rust
fi
exec 9>&-

# The module imports nothing, so a panic's text and place can never be seen. Leaving them out takes unstable flags.
export RUSTC_BOOTSTRAP=1 RUSTFLAGS="-Zlocation-detail=none -Zfmt-debug=none"
flags=()
if ! has_target; then
  CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER=$(echo "$(rustc --print sysroot)"/lib/rustlib/*/bin/rust-lld)
  LD_LIBRARY_PATH=$(echo "$debian"/usr/lib/*-linux-gnu*)
  export CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER LD_LIBRARY_PATH
  export RUSTC=$debian/usr/bin/rustc
  flags=("-Zbuild-std=std,panic_abort")
fi

# In a directory of its own, so that it never waits for a native build's lock.
# Only the cdylib, since cargo leaves out LTO for a crate that is also built as an rlib.
# Without --compress-relocations the linker pads every call's index and every address to five bytes.
compile() {
  cargo rustc --quiet --locked -p panorelay-wasm --features "$1" --crate-type cdylib --profile wasm --target $target \
    --target-dir target/wasm ${flags[@]+"${flags[@]}"} -- -Clink-arg=--compress-relocations
  cp target/wasm/$target/wasm/panorelay_wasm.wasm "$2"
}
mkdir -p "$(dirname "$output")"
compile replay "$(dirname "$output")/replay.wasm"
compile "" "$output"
