# Probes hid an edge that could not hear its viewer

Reports: none; trial 5074000056, and found while testing [the fix for a throttled ingest](bug-a-throttled-ingest-freezes-its-viewers.md).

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

**What is left.** The one freeze, of 604 ms, has another cause. The edge heard the start but few reports after it, and kept repeating frames that the viewer had. Any part of the base counts as progress
while the link is busy, so the standby was not asked. Counting only frames that are not yet decoded should mend that. It has not been tried: on a thin link, a second relay beside such repeats may overflow the buffer.

**Tests.** `a_new_edge_that_answers_no_start_is_silent_although_probes_come`, in `crates/client/src/viewer/pool.rs`.
What is left: `known_issue_a_viewer_stays_with_an_edge_that_only_repeats_frames_that_it_has`.
