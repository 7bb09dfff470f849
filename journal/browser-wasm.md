# One viewer, as WebAssembly

**Problem.** The browser ran [a hand-kept copy](browser-twin.md) of the Rust viewer: 3,000 lines of TypeScript, which had
fallen behind three times. So the random trials tested a client that no browser ran, and every change to the wire, to
failover or to playout had to be made twice.

**The boundary.** The browser lends the Rust viewer a clock, connections and HTTP requests, and gets back units and the frames
that are due. It reads no packet. A layout crosses as a list of rectangles and an image's size comes from its decoder, so rows of
unequal tiles, tracks that change size, AV1 and a new jitter buffer reached the browser with no protocol code in TypeScript.

- *`wasm-bindgen`* would write the glue and its types. But its command-line tool must match the crate's version exactly, and be
  compiled on every fresh machine. For six functions that pass bytes, that is more to own than it saves. Not tried.
- *Six plain exports,* with JSON for all but datagrams and units. The module imports nothing, and no Rust code dereferences a
  pointer. The types are written on both sides; a mismatch panics at once, in the first browser test. **Chosen.**

A panic traps. The network's thread then makes a new instance and joins again.

**What is really the browser's own** is that it [probes by HTTP before it dials](browser-outages.md), and that its handshakes are
slower. Both are now in the Rust dialer, behind `Discovery::Probe`, and are tested against real relays in virtual time
(`crates/relay/tests/cluster/browsers.rs`). One fault in the port showed only there: a blind dial waited for the next probe's turn.

**Size,** gzipped. I expected the viewer's logic to be the bulk. It is under a tenth.

| | kB |
|---|---|
| The first build | 795 |
| With `crc` in place of `crc-fast`, which has 700 kB of tables where there is no SIMD, and no JSON code for messages between relays, cameras and recorders | 157 |
| The script, for comparison | 19 |

Most of what remains is serde's code for an internally tagged enum. A message type for viewers alone would have been a second
list to keep; an attribute on the other variants cannot go out of step, and forgetting it only costs bytes, which a test counts.
The module is a file of its own, since base64 in the script would compress worse.

**The compiler.** `scripts/wasm.sh` uses rustup's target. Where that cannot be added it unpacks Debian's `rustc-web`, 870 MB,
and builds the standard library too, which gives a module of about the same size. `WASM_RUST=debian` forces that way.

**Outages.** `RUNS=3 make measure-outages`, both side by side on a 32-core AMD EPYC that was busy with other work. The longest gap once the
link is back, in ms; with a `+` the edge died meanwhile, and with two the standby too.

| Cut, s | TypeScript (8a60bcb) | WebAssembly (7d0c432) |
|---|---|---|
| 1 | 53, 58, 149 | 105, 134, 138 |
| 3 | 68, 464, 480 | 53, 61, 539 |
| 3+ | 396, 612, 662 | 77, 85, 897 |
| 3++ | 458, 461, 472 | 390, 762, 793 |
| 10 | 389, 420, 680 | 314, 482, 487 |
| 10+ | 361, 368, 691 | 325, 334, 413 |
| 20+ | 335, 408, 456 | 422, 456, 532 |
| 40+ | 389, 399, 489 | 385, 747, 862 |
| At a kill after each: median, worst | 69, 205 | 69, 246 |
