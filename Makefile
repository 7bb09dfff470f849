# A fresh machine needs only Rust, Node and make: every target installs what else it needs.

PANORELAY := target/release/panorelay
WEB_SOURCES := $(shell find web -type f -not -path 'web/node_modules/*' -not -path 'web/dist/*' -not -path 'web/generated/*')
WASM := web/generated/panorelay.wasm
WASM_SOURCES := Cargo.lock $(shell find $(addprefix crates/,proto cc client wasm) -type f)

.PHONY: build serve measure-latency page demo measure-browser measure-delay measure-devices measure-outages test lint test-rust test-web tools s3-server

## The binary, with the viewer's page inside it.
build: tools web/dist/index.html
	cargo build --release --locked -p panorelay

## Everything on this machine, for real cameras. With a name in DNS: make serve DOMAIN=calls.example.com
serve: build
	scripts/need.sh ffmpeg:ffmpeg
	$(PANORELAY) serve $(if $(DOMAIN),--name $(DOMAIN))

## Three relays, the built-in scene, and a link for your browser. The scene is encoded only once.
demo: build
	$(PANORELAY) demo -- --pre-encoded target/hall.loop

## Turns by mouse, stall, flicker, bare and the freeze at a failover, in Chromium: see docs/browser.md.
measure-browser: build
	scripts/need.sh chromium:chromium
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run measure -- --pre-encoded $(abspath target/hall.loop)

## Glass to glass, read from a clock in the pixels that Chromium draws, for both values of `delay`.
measure-delay: build
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run delay

## Chromium at 8K on one core and on half of one, and what a small window takes. Linux only.
measure-devices: build
	scripts/need.sh chromium:chromium
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run devices -- --width 7680 --pre-encoded $(abspath target/hall-8k.loop)

## How soon Chromium has its picture back after its link was cut. Linux only.
measure-outages: build
	scripts/need.sh chromium:chromium ip:iproute2
	PANORELAY=$(abspath $(PANORELAY)) unshare -rn npm --prefix web run outages

## Glass to glass, from a camera's push to Chromium's canvas: the figures in docs/ingest.md.
measure-latency: build
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg ip:iproute2
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run latency

## Formatting, lints and all tests: exactly what CI runs.
test: lint test-rust test-web

lint: tools web/dist/index.html
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	npm --prefix web run check

## An S3 server for the archive's tests.
s3-server: target/tools/bin/s3s-fs

target/tools/bin/s3s-fs:
	cargo install s3s-fs@0.14.1 --locked --debug --features binary --root target/tools

test-rust: tools s3-server web/dist/index.html
	scripts/need.sh etcd:etcd-server ffmpeg:ffmpeg pebble:pebble curl:curl
	cargo test --workspace --locked

test-web: tools web/dist/index.html
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg ip:iproute2 firefox-esr:firefox-esr Xvfb:xvfb
	cargo build --workspace --locked --bin panorelay --example chains
	npm --prefix web test

# OpenH264 is C++. Without nasm it still builds, silently, but takes twice the CPU.
tools:
	scripts/need.sh c++:g++ nasm:nasm cmake:cmake perl:perl

## The player and its page, in web/dist.
page: web/dist/index.html

web/dist/index.html: web/node_modules/.package-lock.json $(WASM) $(WEB_SOURCES)
	npm --prefix web run build

$(WASM): $(WASM_SOURCES)
	scripts/wasm.sh $@

web/node_modules/.package-lock.json: web/package-lock.json
	npm --prefix web ci --no-audit --no-fund
