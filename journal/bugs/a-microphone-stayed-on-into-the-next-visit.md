# A microphone stayed on into the next visit

**Found by.** An independent test of the clients (clients-34).

**How it showed.** A browser slept while its call was closed and opened. It woke into the next visit with its microphone on, and that recording had 9 s of its voice.

**Cause.** A page noticed an end that it had missed only by finding that it waited for a camera. If the next camera was live already, nothing told that from a new take of the same visit. The pictures in the jitter buffer even hid that the link had been lost.

**Fix.** The microphone goes off, and the hand down, if a page learns of a take within 10 s of having heard no relay for 2 s. The call's run was no better sign, since a camera that finishes and starts again within two minutes keeps it.

**Test.** `a microphone outlasts a new take, but not one that began while the browser slept` in `web/test/browser/guiding.test.ts`, and `a_page_that_wakes_was_away_though_old_pictures_make_it_live`.

**Cost.** A viewer whose outage coincides with a camera's restart must turn its microphone on again.
