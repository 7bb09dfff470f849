# Two viewers, and what holds them together

The TypeScript twin was last in c52a8b2. [WebAssembly has replaced it](browser-wasm.md); what is said here of pixels and of the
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

**Where the twins differ on purpose.** Vectors hold the screen and the wire, but `viewer/` is kept level by reading, and
fell behind twice. The browser's door searches (`search.ts`): it hurries with requests where the native one hurries
with handshakes. So it has no limit on their share of the link, and gives up no handshake in its first second, even one that is
no longer needed. Scouts, and telling an outage from a death, are the same in both. A path is overdue after 4.5 round trips and a second, not 2.5 and
200 ms: a WebSocket takes four, after WebTransport's head start, and would else be given up just before it opened.
