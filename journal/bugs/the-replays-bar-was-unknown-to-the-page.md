# The rest of the player did not know of the replay's bar

**Found by.** an independent test of the pages in Chromium (pages-11, pages-17 and smaller ones).

**How it showed.** A tap on the faded time line sought. The bars covered the prompt for a name, and one was clipped at 320 pixels. The key B gave a guide without video an empty replay, and a capital B did nothing.

**Cause.** The bars that fade were listed before the replay's existed, and only clicks were held back, while a slider moves without one. The prompt had a fixed place.

**Fix.** Bars are looked up at each press, and a slider's events are held back too. The time line gives its height to the page's CSS.

**Test.** `replay-phone.test.ts`, and "B leaves its list alone" in `guiding.test.ts`.
