# The player outgrew 200 kB

Reports: none; found while reading which tests the fixes had changed.

**How it showed.** The embedding guide said that the player is under 200 kB gzipped, and a test held it to that. The fixes to the viewer, which the page runs as WebAssembly, took it to 224 kB, and later ones to 227.
The test's limit was raised to 230 kB, and so nothing showed any more that the first limit was missed.

**Cause.** The fixes' own code, and JSON code for their new fields. Of 512 kB of code, 209 read and write JSON.
Also, the profile's `lto = true` had no effect: cargo leaves LTO out for a crate that is built as an rlib too, as this one is for its tests.

**What was tried.** Each figure is the change in gzipped size.

| Attempt | Change | Kept |
|---|---|---|
| `wasm-opt -Oz`, also with `--converge --gufa` | +0.4 to +0.7 kB | |
| `opt-level = "s"` | +8 kB | |
| Reading the page's inputs through the same buffer as messages | -0.7 kB | |
| Building only the cdylib, so that LTO runs | -11 kB | Yes |
| Then the linker's `--compress-relocations` | -3.2 kB | Yes |
| Then LLVM's `-inline-threshold` at 25, 0 and -15000 | +2.4, +1.0 and +9.1 kB | |
| Then its function merging and outliner | 0 | |
| Then tail calls, with its hoisting and sinking | +1.5 kB | |

The two that were kept took the player from 227 to 213 kB, and cost nothing that could be measured: 21,426 calls, recorded in Chromium through a new take and a failover,
gave the same bytes in both builds, in 104 ms of CPU before and 102 after.

A list of the functions that are left shows little that the page never calls. Messages that a browser does not send or get were left out already.
About 15 kB before compression print floats for errors and panics, but the standard library and serde call those themselves.

A later build, on another machine and with more fixes in it, is 204 kB. The cause of that difference was not looked for.

So 4 to 13 kB are still over. What is left is a JSON reader of our own for browsers. That is new code between a peer and the page, for 35 ms of one download at 3 Mbit/s, so the fixes stay and this is their cost.

**Later: 207 kB.** `serde_json` now parses into a value, and a deserializer of ours, whose error says nothing, fills the types from that (`wire/small_json.rs`). It saved 16.2 kB.
Giving each kind of number a method of its own saved 0.2 more, and was dropped. A float's `clamp` with a bound that is not constant kept the printing of floats, 16 kB before compression; whether it still does was not looked at.

**Test.** `known issue: the player is at most 200 kB gzipped` in web/test/package.test.ts has the first limit again, and is expected to fail. The test beside it keeps the player from growing past 230 kB.

It then measured 199.3 kB, built with Debian's compiler, so the limit of 200 is an ordinary test again.

**Later: 4 kB less.** The module imports nothing, so a panic only traps. `-Zlocation-detail=none` and `-Zfmt-debug=none` leave out its file names, line numbers and `Debug` code.

**Later: over again, by 0.7 kB.** Putting the data before the stack brought it back, but an overflow of the stack then no longer trapped, and that was a bad trade.
One stable sort by a boolean turned out to cost 2 kB. A partition gives the same order, so the stack is first again, and the player is 198.5 kB.

**Later: over again, by 0.6 kB,** with the handling of overloaded relays. Two calls of `expect` on results of `serde_json` kept the code that prints its errors. Without them the player is 199.0 kB.
The next 3 kB or so are in `sinf`, `cosf` and `tanf`, with their reduction of huge angles, and 1 kB in one `select_nth_unstable`; neither was tried.

**Later: 5.1 kB less,** from 199.8 to 194.7 kB, to make room for new features. WebAssembly got a short series for sines (`proto/src/trigonometry.rs`), and the allocator `talc`. The two were measured together.

**Later: 2.4 kB less.** The viewer kept its last notice of the camera as an `Output`, which linked that whole type's `Clone` and `PartialEq`. With an enum of two values, and with new code for standbys and joins, the player is 198.2 kB.
