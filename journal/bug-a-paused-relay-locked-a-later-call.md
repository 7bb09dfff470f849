# A relay that had been paused locked a later call of the same name

Reports: none; found while trying to break [the undoing of admissions](bug-two-isolated-homes-admitted-past-the-lock.md).

**How it showed.** A relay was stopped during a locked call, and went on over ten minutes after that had ended. A new call of the same name was then locked, and all its viewers on a shared link were put out.

**Cause.** The ten minutes for which decisions are remembered began only when the relay noticed that the call was idle. Before that it briefed the others, and everyone had come in after its lock.

**Fix.** A shard that has not run for ten minutes lets go of all its calls before it does anything else. Its peers have long hung up, and brief it anew if a call goes on.

That did not help where the relay's own clocks had stood still or gone back. So a shard is also told of its machine's suspensions (`CLOCK_BOOTTIME`). And each briefing says between which readings of the call's clock its
sender knew the call to run, which is saved too. Decisions that had lapsed when the other side's clock began are dropped on both sides, unless both have the same take (`relay/src/router/briefing.rs`).

**Cost.** About 90 bytes in each briefing. A relay that drops decisions hangs up on that call's viewers. If a call's clock is started anew beyond a cut, for a new take, by a calendar that is over 11 minutes ahead of the first,
the call's decisions are dropped too, unless a ticket brings them back. Calendars must agree better than that anyway.
To the relay that has them, a calendar that is ahead and a sleep that it did not notice are the same (`known_issue_a_calendar_far_ahead_makes_a_next_take_a_later_call_if_no_relay_there_knows_better`).
At first a running call could [lose them at some relays](bug-a-new-clock-made-relays-forget-a-removal.md) too.

No calendar alone ends a lock, since one may be wrong. So if a machine was frozen without its kernel knowing, and is back before the later call begins, that call begins locked, as one within ten minutes does.
That puts nobody out, and its guide sees the lock.

**Tests.** `relay/tests/cluster/later_calls.rs`, above all `a_relay_whose_clocks_stood_still_brings_no_lock_into_a_later_call_of_that_name`.
