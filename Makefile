# A fresh machine needs only Rust, Node and make: every target installs what else it needs.

PANORELAY := target/release/panorelay
WEB_SOURCES := $(shell find web -type f -not -path 'web/node_modules/*' -not -path 'web/dist/*' -not -path 'web/generated/*')
WASM := web/generated/panorelay.wasm
WASM_SOURCES := Cargo.lock scripts/wasm.sh $(shell find $(addprefix crates/,proto cc client wasm) -type f)

# COMMAND:DEBIAN_PACKAGE. OpenH264 is C++. Without nasm it still builds, silently, but takes twice the CPU.
BUILD_TOOLS := c++:g++ nasm:nasm cmake:cmake perl:perl python3:python3
RUST_TEST_TOOLS := dpkg-shlibdeps:dpkg-dev etcd:etcd-server etcdctl:etcd-client ffmpeg:ffmpeg pebble:pebble curl:curl strace:strace \
	docker-compose:docker-compose python3-aiortc
KNOWN_ISSUE_TOOLS := nft:nftables faketime:faketime openssl:openssl python3-numpy
WEB_TEST_TOOLS := chromium:chromium ffmpeg:ffmpeg ip:iproute2 firefox-esr:firefox-esr Xvfb:xvfb \
	WebKitWebDriver:webkit2gtk-driver gstreamer1.0-libav gstreamer1.0-plugins-bad

# Tools from crates.io go under target/, unless the machine has them.
INSTALL := cargo install --quiet --locked --debug --root target/tools
DENY := $(if $(shell command -v cargo-deny),,target/tools/bin/cargo-deny)
NEXTEST := $(if $(shell command -v cargo-nextest),,target/tools/bin/cargo-nextest)
export PATH := $(PATH):$(abspath target/tools/bin)

.DELETE_ON_ERROR:
.PHONY: build plain package install audit-browsers microbench serve measure-latency measure-go-live page demo measure-browser measure-delay measure-devices measure-outages measure-snapshot measure-voice test check lint style test-binaries test-rust test-web tools s3-server

## The binary, with the viewer's page inside it, optimised by a profile of a short run: see docs/dev/cost.md.
build: tools web/dist/index.html
	scripts/pgo.sh

## The same without the profile. It builds in about half the time, and its relays take more CPU.
plain: tools web/dist/index.html
	cargo build --release --locked -p panorelay

## A Debian package, a tarball and the player's npm package, in target/packages.
package: build
	scripts/need.sh dpkg-shlibdeps:dpkg-dev
	scripts/package.sh $(PANORELAY) target/packages

## Builds the program and installs it. `cargo install --git` cannot, since it reads no .cargo/config.toml and builds no player.
install: PREFIX ?= /usr/local
install: build
	install -D $(PANORELAY) $(DESTDIR)$(PREFIX)/bin/panorelay

## Everything on this machine, for real cameras. With a name in DNS: make serve DOMAIN=calls.example.com
serve: plain
	scripts/need.sh ffmpeg:ffmpeg
	$(PANORELAY) serve $(if $(DOMAIN),--name $(DOMAIN))

## Three relays, the built-in scene, and a link for your browser. The scene is encoded only once.
demo: plain
	$(PANORELAY) demo -- --pre-encoded target/hall.loop

## Turns in Chromium and Firefox, by both transports, beside the native viewer: see docs/guide/browser.md. Linux only.
measure-browser: plain
	scripts/need.sh chromium:chromium firefox-esr:firefox-esr ffmpeg:ffmpeg Xvfb:xvfb ip:iproute2
	unshare -rn sh -c 'ip link set lo up && scripts/browsers.py $(if $(TRACES),--traces $(TRACES))'

## Glass to glass, read from a clock in the pixels that Chromium draws, for both values of `delay`.
measure-delay: plain
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run delay

## Drags in a phone's window, with one core for all of Chromium. Linux only.
measure-devices: plain
	scripts/need.sh chromium:chromium ip:iproute2
	unshare -rn sh -c 'ip link set lo up && scripts/browsers.py --scenario scenarios/browser-phone.toml --only native chromium/webtransport -- --cores 1 --pixels 1688'

## How soon Chromium has its picture back after its link was cut. Linux only.
measure-outages: plain
	scripts/need.sh chromium:chromium ip:iproute2
	PANORELAY=$(abspath $(PANORELAY)) unshare -rn npm --prefix web run outages

## How long a snapshot takes on a thin link, and what it costs the live picture. Linux only.
measure-snapshot: plain
	scripts/need.sh chromium:chromium ip:iproute2
	PANORELAY=$(abspath $(PANORELAY)) unshare -rn npm --prefix web run snapshot -- --pre-encoded $(abspath target/hall.loop)

## Mouth to ear, concealment, voice after a relay's death, and the guide's bitrate: see docs/guide/calls.md. Linux only.
measure-voice: plain
	scripts/need.sh chromium:chromium ip:iproute2 nft:nftables pulseaudio:pulseaudio parec:pulseaudio-utils
	PANORELAY=$(abspath $(PANORELAY)) unshare -rn npm --prefix web run voice

## Glass to glass, from a camera's push to Chromium's canvas: the figures in docs/guide/ingest.md.
measure-latency: plain
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg ip:iproute2
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run latency

## Go live from Chromium, on a clean uplink and on one that swings: the figures in docs/guide/whip.md. Linux only.
measure-go-live: plain
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg ip:iproute2 nft:nftables
	PANORELAY=$(abspath $(PANORELAY)) npm --prefix web run go-live

## Micro-benchmarks of the planner and of both packet paths.
microbench: tools
	cargo bench --locked -p panorelay-relay -p panorelay-transport --bench planner --bench packets --bench home

## What browsers get while relays (STORY=relays) or ingests (STORY=ingests) fail under load: see journal/outside-check.md. Linux only.
audit-browsers: STORY ?= relays
audit-browsers: plain
	scripts/need.sh chromium:chromium ffmpeg:ffmpeg ip:iproute2 nft:nftables
	PANORELAY=$(abspath $(PANORELAY)) unshare -rn npm --prefix web run audit -- $(STORY) $(abspath out/audit-$(STORY)) $(SEED)

## Formatting, lints and all tests: exactly what CI runs.
test:
	scripts/need.sh $(BUILD_TOOLS) $(RUST_TEST_TOOLS) $(WEB_TEST_TOOLS) $(KNOWN_ISSUE_TOOLS)
	$(MAKE) -j6 libraries lint test-binaries s3-server
	scripts/test.sh virtual-time known-issues real-time web bench

## The lints and the quick tests, for before each commit.
check: style test-binaries
	scripts/need.sh ffmpeg:ffmpeg
	scripts/test.sh quick
	npm --prefix web test -- --project unit

lint: style $(DENY)
	RUSTDOCFLAGS="-D warnings" cargo doc --workspace --exclude panorelay-fuzz --no-deps --locked
	cargo deny --locked check --hide-inclusion-graph licenses bans sources

style: tools web/dist/index.html
	scripts/check_links.py
	scripts/import_cycles.py
	scripts/lint_python.sh
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	npm --prefix web run check

test-rust: test-binaries s3-server
	scripts/need.sh $(RUST_TEST_TOOLS)
	scripts/test.sh virtual-time real-time bench

test-web: test-binaries
	scripts/need.sh $(WEB_TEST_TOOLS)
	scripts/test.sh web

test-binaries: tools web/dist/index.html $(NEXTEST)
	cargo test --workspace --locked --no-run

## Most of a cold build. Only the binary embeds the page, so this need not wait for that.
.PHONY: libraries
libraries: tools
	cargo test --workspace --exclude panorelay-fuzz --locked --lib --no-run

## An S3 server for the archive's tests.
s3-server: target/tools/bin/s3s-fs

target/tools/bin/s3s-fs:
	$(INSTALL) s3s-fs@0.14.1 --features binary

target/tools/bin/cargo-deny:
	$(INSTALL) cargo-deny@0.22.3

target/tools/bin/cargo-nextest:
	$(INSTALL) cargo-nextest@0.9.143

tools:
	scripts/need.sh $(BUILD_TOOLS)

## The player and its page, in web/dist.
page: web/dist/index.html

web/dist/index.html: web/node_modules/.package-lock.json $(WASM) $(WEB_SOURCES)
	npm --prefix web run build

$(WASM): $(WASM_SOURCES)
	scripts/wasm.sh $@

web/node_modules/.package-lock.json: web/package-lock.json
	npm --prefix web ci --no-audit --no-fund
