# Go back failed once the running recording had been deleted

**Found by.** An independent test of the clients (clients-31).

**How it showed.** After `recording delete` the camera filmed on into a new recording, but *Go back* failed for the rest of the take. The deleted recording's links were listed as the new one's, though they did not play it.

**Cause.** A live call's recording was sought by its take's number, which is also the id of the deleted one.

**Fix.** The lookup says whether it is for a live call, and then passes over deleted recordings. A viewer who had gone back then waited for deleted frames (fixes-52, from an independent test of the fix). Tying its session to the deleted recording did not help, since it opened another. So the player goes on at the new recording's start. A link still finds the deleted one, and is listed only with a recording that it can play.

**Test.** `once the running recording is deleted, Go back plays the next, and its links do not` in `web/test/browser/replay-visits.test.ts`, and `a_take_that_outlives_a_deletion_is_played_from_what_is_left`.
