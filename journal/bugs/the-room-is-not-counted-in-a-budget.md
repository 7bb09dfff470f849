# The room's lists and messages come on top of a budget

**Found by.** an independent test of access (doors-14). It is open.

**How it showed.** The room's lists and messages come on top of a budget.

**What it takes.** The call is busy, and the budget is under 1 Mbit/s.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/feed/budget.rs:21`, `crates/relay/src/room.rs:509`.

**Fix.** None has been tried.

**Test.** `known_issue_the_room_is_not_counted_in_a_budget`, which is expected to fail.
