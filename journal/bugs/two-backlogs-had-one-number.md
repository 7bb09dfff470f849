# Two backlogs had one number

**Found by.** An independent test of cameras (camera-10).

**How it showed.** After a crash just behind a reconnect, the export said that several cameras had used a number.

**Cause.** Each connection's log numbered its backlog by itself.

**Fix.** Numbers are chosen over all of a call's logs and takes, in the order of the connections.

**Test.** `backlogs_that_follow_one_take_get_numbers_of_their_own`.
