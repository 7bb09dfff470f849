# Probes hid an edge that could not hear its viewer

Reports: none; trial 5074000056, and found while testing [the fix for a throttled ingest](a-throttled-ingest-freezes-its-viewers.md).

**How it showed.** In a cluster of two, what the ingest received was held to 1.2 times the base. A viewer froze for 647 ms, although the other relay had every frame.
In that trial, a viewer moved to a relay that had just gone deaf, and froze for 511 ms.

**Cause.** The viewer left the throttled relay. The sound one then said that it reached no other relay, so the viewer went back, and its start was lost.
Until a new edge has answered, any packet of media excused its silence, since the answer might be queued behind that. But a relay that hears nothing keeps sending empty probes.
So the viewer asked its standby only when the edge counted as failed, after 800 ms.

**Fix.** An empty packet excuses nothing. A change of timing had meanwhile hidden the trial's freeze. On the code before that change, this fix alone removes it.

| Two relays, the ingest policed to 0.7 to 2 times the base | Runs with a freeze | With a gap of over 300 ms |
|---|---|---|
| 600 runs | 3 to 1 | 14 to 1 |
| 500 on fresh seeds | 1 to 0 | 12 to 3 |

**Cost.** None that showed, with starved or shaped ingests, on thin uplinks, or in 600 random trials. Of 140 runs of far viewers on twice the base that lose 8%, 34 freeze for 33.

**An edge that only repeats.** The one freeze, of 604 ms, had another cause. The edge heard the start but few reports after it, and kept repeating frames that the viewer had. Any part of the base counted as progress
while the link was busy, so the standby was not asked. Now only parts of frames newer than the newest that can be decoded count, as progress or as a unit that is under way.
In 500 more fresh runs, this and [the fix for a flapping relay](a-flapping-relay-kept-becoming-the-ingest.md) took the runs with a freeze from 2 to 0, and those with a gap of over 400 ms from 3 to 1.
So few can be chance. With only the rule for progress, 500 others had 1 freeze with it and without, which was not traced, and gaps of over 300 ms in 1 run for 4.
Thin links were no worse for that rule: 19 freezes for 20 in 40 runs of far viewers who lose 8%, and 4 for 4 in 80 at a lossy relay.

**Tests.** `a_new_edge_that_answers_no_start_is_silent_although_probes_come`, in `crates/client/src/viewer/pool.rs`.
`the_standby_is_asked_if_the_edge_only_repeats_frames_that_the_viewer_has` is beside it.
