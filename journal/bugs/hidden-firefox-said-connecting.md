# A hidden tab of Firefox turned to `connecting`

Reports: player-15.

**How it showed.** After about a minute, though all was well. In time it would have reached `broken`.

**Cause.** Firefox still redraws a hidden page now and then, and each redraw counted as 500 ms without a picture.

**Fix.** Time is not counted while the page is hidden.

**Test.** "a hidden page that is still redrawn, as in Firefox, does not miss its pictures" in `web/test/browser/room.test.ts`.
