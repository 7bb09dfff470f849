# Voices are left out on a jittery link that has room for them

Reports: none; found while varying the links of promises-5, whose fix caused it. **Open.**

**How it shows.** Two people talk to viewers on links of their own, of 3 to 12 Mbit/s, under a base of 1 Mbit/s. With 30 ms of jitter 2% of the voices' packets are missed, and 12% if the link also loses 3%.
On commit caaae12 it was none and 0.1%, and nobody froze.

**Likely cause.** Voices get what the feed's share of the link leaves beyond twice the base. Jitter and false overloads lower that share, though the link has room. Without overloads by loss, 2% are missed on both links.

**Test.** `known_issue_voices_are_left_out_on_a_jittery_link_that_has_room_for_them`, in `crates/lab/tests/freezes.rs`.
