# A newcomer heard talk from before an unlocking

**Found by.** An independent test of the known issues (leads-6, K16).

**How it showed.** A guide's stalled link delivered six seconds of talk at once, in a locked call. A second later the call was unlocked, and the newcomer heard up to 4.3 s of that talk.

**Cause.** Relays hold such a burst and pass it on at a pace, to whoever listens by then. It had no date.

**Fix.** The first relay that holds a packet dates it by the call's clock. The date goes with it from relay to relay, and is checked against each listener's [admission](../a-seat-has-one-admission.md). Dropping all held speech at each admission would have been simpler, but would take it from those who were in.

**What is left.** Speech that is still in its speaker's link at the unlocking is dated by its arrival, as pictures are.

**Test.** `speech_that_relays_hold_as_someone_is_let_in_reaches_only_those_who_were_in` in `relay/tests/cluster/admissions.rs`.
