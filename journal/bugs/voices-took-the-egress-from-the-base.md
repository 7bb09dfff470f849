# Voices took a full relay's egress from the base

Reports: promises-1.

**How it showed.** When four people talked in a full cluster, about 210 of 220 viewers froze, for up to 20 s.

**Cause.** Signals were sent past the pacer and then charged to the bucket, so they outranked the base. Admission reserved nothing for them, and four voices are more than a real base.

**Fix.** Admission reserves for each open microphone, up to four, and for whatever else is being sent. Microphones may be turned on later, so the egress plan also caps each listener's
signals at what the bases leave (`egress.rs`), and takes them out of the tiles' budget. If bases have been queuing for 200 ms, signals stop.
Strict priority in the bucket was not used: any keyframe fills the queue, and would have cut every voice once a second.

**Cost.** With four talking, and a base of 0.03 Mbit/s, the same cluster admits 93 viewers where it admitted 213. Calls without microphones admit as many as before.

**Tests.** `four_voices_in_a_full_cluster_are_heard_and_freeze_nobody` in `crates/lab/tests/freezes.rs`, and `voices_that_begin_in_a_full_relay_get_only_what_the_bases_leave_and_tiles_make_way`.
