# One call took the egress of all

Reports: none; found while attacking the fix of relay-7.

**How it showed.** A camera that really sent a base of 10 Mbit/s to relays of 20 kept every other call's newcomers out. One with large tiles cost other calls' viewers theirs.

**Cause.** A relay had one level cap for all its trunks and one committed figure for all calls, and a camera chooses what its call adds to both. What it sent beyond its declared rates was not counted at all.

**Fix.** The first shard now knows each call's part ([`shares.rs`](../../crates/relay/src/shares.rs)). Greedy calls together keep half of what a relay may commit, and beyond that have only what other calls leave.
The load that a relay reports for any other call leaves out what they would give up, so the protocol is unchanged. There are two kinds:

- An ordinary call whose trunks take over twice as much as all others'. It gives up only unrecorded tiles to other relays, before anyone else does.
- A call *in excess*: one that sends 1.5 times what it declared, or that is too large for every relay and [was not refused](an-honest-take-lost-its-base-to-other-calls.md). For what it hands to the recorder, that is after a backlog of two minutes. It gives up those, then its recorded tiles, and then, if that is in excess too, its base, trunk by trunk and viewer by viewer.

A call that is alone on a relay gives up nothing. The relay logs `over_share`.

On three real relays of 200 Mbit/s, beside a camera that recorded 170, another call had been sharp in 19% of frames and full. Now it was sharp in 99%, and took newcomers.

**Not done.** An equal share for every call would take the base from a tour's admitted viewers, or stop an 8K recording for another call's tiles. So a call of ordinary size keeps its bases and
its recording, and one with many viewers can fill a cluster as any tour can.

**Cost.** A camera that sends more than it declared is noticed
only after one to a few seconds, in which others can lose tiles. They do not freeze
(`a_base_that_suddenly_grows_or_races_freezes_no_other_call_before_it_is_noticed`).

**Tests.** `a_camera_that_really_sends_more_than_the_relays_carry_keeps_no_newcomer_out`, and all of `crates/relay/tests/cluster/shares.rs`.
