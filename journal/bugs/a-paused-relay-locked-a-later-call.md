# A relay that had been paused locked a later call of the same name

Reports: none; found while trying to break [the undoing of admissions](two-isolated-homes-admitted-past-the-lock.md).

**How it showed.** A relay was stopped during a locked call, and went on over ten minutes after that had ended. A new call of the same name was then locked, and all its viewers on a shared link were put out.

**Cause.** The ten minutes for which decisions are remembered began only when the relay noticed that the call was idle. Before that it briefed the others, and everyone had come in after its lock.

**Fix.** A shard that has not run for ten minutes lets go of all its calls before it does anything else. Its peers have long hung up, and brief it anew if a call goes on.

That does not help where the relay's own clocks have stood still. So a shard is also told of its machine's suspensions (`CLOCK_BOOTTIME`), each time it has run.

**Cost.** Two readings of a clock in each turn of a shard's loop.

**What is left.** A machine that was frozen without its kernel knowing, or whose calendar was set back while its relay was down, still brings its decisions into a later call. Whoever they put out is told why, and the guide sees the lock.
If it is back before the later call begins, that call begins locked, as one within ten minutes does.

**Tried and undone.** Each briefing said between which readings of the call's clock its sender knew the call to run, and decisions that had lapsed when the other side's clock began were dropped, unless both had the same take.
That kept a frozen relay's lock out of a later call. But it [made running calls forget their decisions](a-new-clock-made-relays-forget-a-removal.md), for good and in silence, which is worse than a refusal that the guide can see.

These two histories give every relay the same messages and the same readings of its clocks:

- Relay A is frozen for an hour, and the call ends. B and C begin a later one with a new take. A goes on, and to it no time has passed.
- A is cut off for some seconds. B and C restart without their disks and with a calendar that is an hour ahead, and the camera restarts there. The cut ends.

Someone who was admitted before and is still heard would tell them apart, and a guide's ticket did bring the decisions back. But nobody need be there: the guide may be reloading, and a viewer's ticket holds no removals.
So that would only have made the silent loss rarer. No calendar ends a lock now but the relay's own.

**Tests.** In `relay/tests/cluster/later_calls.rs`: `a_relay_that_was_paused_for_long_brings_no_lock_into_a_later_call_of_that_name` and `a_call_that_begins_as_a_suspended_machine_wakes_is_locked_only_if_the_sleep_was_short`.
That a real shard's loop tells it, in `node/src/relay/shard.rs`: `a_shard_has_forgotten_its_calls_one_turn_after_a_long_suspension`, `each_suspension_counts_once` and `a_shard_that_wakes_does_not_save_an_old_lock_with_a_new_date`.
They are handed the time asleep: no test suspends a machine.
For what is left, `known_issue_a_relay_whose_clocks_stood_still_brings_a_lock_into_a_later_call_of_that_name` (from its disk) and `known_issue_a_running_relay_whose_clocks_stood_still_brings_a_lock_into_a_later_call` (from its memory).
