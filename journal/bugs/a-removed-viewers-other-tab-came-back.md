# A removed viewer's other tab came back

**Found by.** A second reading of [what access cannot know](../what-access-cannot-know.md).

**How it showed.** A viewer had a shared link open in two tabs, and so had two seats. The guide removed one and locked the call. The other tab got in again whenever it was loaded.

**Cause.** The page preferred a tab's own ticket to the removed one, which all tabs of the browser can read.

**Fix.** After a removal every tab that is loaded starts from the removed ticket. A declined knock does not do that, or a new tab's knock would cost an older tab its seat. At first it shared its place with a muted ticket, so a mute of the other tab let the removed one in (fixes-53, from an independent test of the fix). A tab that stays open is still listed for the guide, and another browser's seat still cannot be told from a stranger's.

**Test.** `a removed viewer's other tab, with a seat of its own, does not come back` in `web/test/browser/guiding.test.ts`, which fails without the fix.
