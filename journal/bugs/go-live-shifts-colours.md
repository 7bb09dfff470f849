# *Go live* shifted colours

**Found by.** An independent test of WHIP (whip-8).

**How it showed.** The page showed a bar as (29, 197, 34), and the export had (17, 171, 31).

**Cause.** Chromium takes a camera that states no colour space for BT.601, and sends H.264 without tags. The ingest takes that for BT.709.

**Fix.** The page asks the browser for the matrix of its preview, and says in its offer's URL if that is BT.601. The ingest then writes that matrix into parameter sets that have no tags, so every decoder, tiler and backlog sees it. The bars are now within 2 of the page's.
Taking all untagged H.264 of WHIP for BT.601 would have shifted the colours of ffmpeg's, which is BT.709 by every other protocol.

**Cost.** Such a camera's pictures are converted, as VP8's are, which sets 3.2 more cores aside at 4K. Its own stream is not passed on to viewers, since that needs BT.709. No real camera was tried.

**Test.** `a_set_without_tags_gains_the_matrix_and_is_otherwise_the_same`, and the check of the offer's URL in `web/test/browser/go-live.test.ts`.
