# One viewer, as WebAssembly

**Problem.** The browser ran [a hand-kept copy](#before-it-a-second-viewer-in-typescript) of the Rust viewer: 3,000 lines of TypeScript, which had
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

## Before it: a second viewer in TypeScript

The TypeScript twin was last in c52a8b2. **It is superseded,** but what is said here of pixels and of the
throttle still holds.

**Problem.** The browser must keep the promises exactly as the native viewer does, since that is the one that the
simulator and the judge have tried.

**Options.** Compiling `core` to WebAssembly gives one implementation. But it needs another Rust target and a bindings
tool on every machine that builds the page, and a site that embeds it would have to allow WebAssembly. The viewer's part
of `core` is small, because the relay decides. So it is written twice, in files of the same names.

**Vectors.** `crates/core/tests/vectors.rs` plays a story to the Rust `Screen` and `Receiver`: packets as bytes, some
lost, late or split, an outage and a turn. It stores when each picture is shown, with which levels, and the bytes of each
report. Vitest plays the same packets to the TypeScript, and must match to the microsecond and the byte. Changing the
longest hold from 135 to 130 ms fails it, and so does leaving out the dimming of tiles outside the view. When the
playout policy was retuned, the vectors said that the port was whole.

Admission and failover are not in the vectors, because they are meant to differ in one respect: browsers slow a page's
handshakes after some have failed, so the browser [asks a relay by HTTP before it dials](browser-outages.md).
`web/test/client.test.ts` tries them in virtual time, and Chromium tries them against relays that are killed.

**Judging pixels.** The camera burns the frame number and level into each tile. After every redraw the test reads the
canvas back and finds the stamps by its own projection. Drawing a tile from an older picture, and leaving out the base,
were each tried on purpose and each caught. My first stamps were too small: at 1152 pixels around, a square of the base
is 3 pixels wide and came out grey, with the right bits but under the contrast that the test demands. The test now uses
1536, and demands the same.

**Throttling in the page.** Browsers' own tools cannot slow WebTransport, and a UDP proxy would need every relay to
advertise its address. So the network's worker can hold packets in a queue of a given rate and delay before it times
them. The relay is told nothing, and finds the rate as it would any other: 8.0 and 2.0 Mbit/s, for 8 and 2.

**The link in the overlay.** It first showed the rate that arrives, which is all that a viewer knows: 3.8 Mbit/s on a
link of 25. That says nothing about the link, so the viewer now asks its edge for the estimate.

**Where the twins differ on purpose.** Vectors hold the playout and the wire, but `viewer/` is kept level by reading, and
fell behind twice. The browser's dialer searches (`search.ts`): it hurries with requests where the native one hurries
with handshakes. So it has no limit on their share of the link, and gives up no handshake in its first second, even one that is
no longer needed. Scouts, and telling an outage from a death, are the same in both. A path is overdue after 4.5 round trips and a second, not 2.5 and
200 ms: a WebSocket takes four, after WebTransport's head start, and would else be given up just before it opened.

## Browsers that are like Safari

Safari itself could not be tried, so three reported differences were each staged in Chromium.

- *WebTransport that opens and cannot send.* Forcing WebSockets on WebKit would give every iPhone the worse path for good. Keeping both connections open until media flows would make each viewer two.
  So the page gives WebTransport up if the first message or the first report is not answered within 2 s. Once both have been, it never does, and a relay's death is not taken for that.
- *Datagrams of 1,024 bytes.* A report with 320 arrivals and a full start is larger, and would be dropped in silence, as would its repeats. The page now leaves out the oldest arrivals.
- *No `AudioDecoder`.* libopus is loaded as a file of its own, so that others do not pay its 87 kB.
