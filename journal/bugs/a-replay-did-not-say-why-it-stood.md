# A replay did not say why it stood at its last frame

**Found by.** an independent test of the pages in Chromium (pages-13).

**How it showed.** A viewer had gone back when the camera stopped. It read "Loading…", and later nothing.

**Cause.** Every wait had the same word, and the end had none.

**Fix.** At the last saved frame it says that it waits for the camera, or that the recording is over. *Go back* also says so if `replay.js` cannot be loaded.

**Test.** The last two of `replay-phone.test.ts`.
