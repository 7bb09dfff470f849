# A call is full for half a minute after its viewers have left

**Found by.** an independent test of the live path (edge-3). It is open.

**How it showed.** A call is full for half a minute after its viewers have left.

**What it takes.** It has `max_viewers`, and one of its relays has died.

**Cause.** The test read the code of a322ce73, and points to `seats/ledger/mod.rs:126`.

**Fix.** None has been tried.

**Test.** `known_issue_viewers_who_leave_after_a_failover_keep_their_places`, which is expected to fail.
