# A cut between the homes let more in than `max_viewers`

**Found by.** An independent test of the fixes (fixes-35).

**How it showed.** The limit was six, and newcomers came within 0.3 s of a cut between the homes. Nine watched until it ended, and up to six were then put out.

**Cause.** Each home gave half of the free places once it had noticed the cut. Until then, for 750 ms, the ingest gave all of them. It also took back a place whose viewer never arrived, although that viewer might be watching beyond the cut.

**Fix.** A home never gives more than its half beyond the count that the other has acknowledged. When that is used up it tells its count, and newcomers wait for the answer. A place that is given during a cut stays given.

Our first version failed an older test, in which the camera swaps its homes while newcomers wait: the new ingest did not know of viewers who were still on their way. So the homes now name those too, and the odd place passes to the new ingest only with an answer. Having the other home confirm each seat would be simpler, but would add a round trip to every join.

**Test.** `a_cut_between_the_homes_lets_no_more_in_before_it_is_noticed` and the test after it, in `crates/relay/tests/cluster/caps.rs`.

**Cost.** A crowd that takes all free places at once waits one round trip between the homes for each halving of them. A viewer who comes and goes during a cut frees its place only when the cut ends, [unless it is seen to leave](an-empty-call-was-full-during-a-cut.md).
Those who joined in the second before a cut count against both halves, so a few places can stay unused until it ends.
