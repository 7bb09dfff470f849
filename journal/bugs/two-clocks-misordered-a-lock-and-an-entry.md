# A call's two clocks put a lock and an entry in the wrong order

Reports: none; found by a developer while reviewing [the undoing of admissions](two-isolated-homes-admitted-past-the-lock.md).

**How it showed.** A camera restarted beyond a cut, at relays that knew nothing of the call, and the guide locked it on the other side. When the cut ended, entries within a second of the lock were judged wrongly, though every calendar was right.

**Cause.** Those relays start a clock of their own for the call. It was set by whole seconds of the calendar, so it was up to a second behind, where the margin between a lock and an entry is 0.25 s.

**Fix.** It is set to the millisecond (`Authority::calendar_ms`). That costs nothing.

**What is left.** If the calendars differ, so do the two clocks, and the lock holds beyond the cut that much too late or too early.
With one that is behind, a newcomer stays (`known_issue_a_calendar_that_is_behind_beyond_a_cut_lets_a_newcomer_stay_past_the_lock`).
With one that is ahead, whoever came just before the lock is put out (`known_issue_a_calendar_that_is_ahead_beyond_a_cut_puts_out_whoever_came_just_before_the_lock`).
And an entry that is still dated in the future is disregarded, so a newcomer who is away as the cut ends can return (`known_issue_a_calendar_that_is_ahead_beyond_a_cut_lets_a_newcomer_return_past_the_lock`).
Its ticket looks like one whose clock was lost with all relays, whose bearer a later lock must not put out (`forget_lost_clock`).

**Tried and undone.** A relay whose clock gave way moved the entries of its connected viewers by the same step. With 10 s between the calendars, that mended the first of the three tests and neither of the others.
The lock can be judged before the other side's clock is heard, and a ticket that is not in use cannot be moved, so a newcomer would only have to be away when the cut ends.
A whole fix is not impossible: every time in tickets and decisions would name its clock, and relays would keep and pass on the steps between clocks. That has not been built.

**Tests.** In `relay/tests/cluster/calendars.rs`: `two_clocks_that_were_set_by_true_calendars_order_a_lock_and_an_entry`, and for the lost clock `a_lock_puts_out_nobody_whose_entry_was_dated_by_a_clock_that_was_ahead_and_is_lost`.
