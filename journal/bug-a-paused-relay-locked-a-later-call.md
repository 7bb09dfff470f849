# A relay that had been paused locked a later call of the same name

Reports: none; found while trying to break [the undoing of admissions](bug-two-isolated-homes-admitted-past-the-lock.md).

**How it showed.** A relay was stopped during a locked call, and went on over ten minutes after that had ended. A new call of the same name was then locked, and all its viewers on a shared link were put out.

**Cause.** The ten minutes for which decisions are remembered began only when the relay noticed that the call was idle. Before that it briefed the others, and everyone had come in after its lock.

**Fix.** A shard that has not run for ten minutes lets go of all its calls before it does anything else. Its peers have long hung up, and brief it anew if a call goes on.

**Cost.** None.

**What is left.** It does not help where a suspended machine's monotonic clock stands still too: there the guide must unlock the call
(`known_issue_a_relay_whose_clocks_stood_still_brings_a_lock_into_a_later_call_of_that_name`).

**Test.** `a_relay_that_was_paused_for_long_brings_no_lock_into_a_later_call_of_that_name`, in `relay/tests/cluster/places.rs`.
