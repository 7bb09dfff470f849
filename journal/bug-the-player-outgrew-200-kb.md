# The player outgrew 200 kB

Reports: none; found while reading which tests the fixes had changed. **Open.**

**How it showed.** The embedding guide said that the player is under 200 kB gzipped, and a test held it to that. The fixes to the viewer, which the page runs as WebAssembly, took it to 224 kB.
The test's limit was raised to 230 kB, and so nothing showed any more that the first limit was missed.

**Cause.** The fixes' own code, and JSON code for their new fields. Of 512 kB of code, 209 read and write JSON.

**What was tried.** Each figure is the change in gzipped size.

| Attempt | Change |
|---|---|
| `wasm-opt -Oz`, also with `--converge --gufa` | +0.4 to +0.7 kB |
| `opt-level = "s"` | +8 kB |
| Reading the page's inputs through the same buffer as messages | -0.7 kB |
| The linker's `--compress-relocations` | -4 kB |

None comes near the 24 kB. What is left is a JSON reader of our own for browsers. That is new code between a peer and the page, for 64 ms of one download at 3 Mbit/s, so the fixes stay and this is their cost.

**Test.** `known issue: the player is at most 200 kB gzipped` in web/test/package.test.ts has the first limit again, and is expected to fail. The test beside it keeps the player from growing past 230 kB.
