# The owner's page made things twice, and asked vague questions

**Found by.** an independent test of the pages in Chromium (pages-6, pages-7 and pages-8).

**How it showed.** A double click on *Make a link* made two links that looked the same. *New call* made a second call if the first answer was lost. *Delete call* said that all links stop, although shared recordings play on, and *Delete* did not say which recording would go.

**Cause.** The page sent no `Idempotency-Key`, and took every click as a wish.

**Fix.** A request that makes something keeps its key until it is answered, or until another change is asked for. Other requests have no key: one that was kept for *End now* would swallow the next end, after someone else had opened the call. The second click of a double click is ignored, and new links appear below the button. The questions say what goes and what stays.

**Test.** "New call makes one call if its answer is lost" and "a double click makes one link", in `owner.test.ts`.
