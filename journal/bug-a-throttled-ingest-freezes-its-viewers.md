# A throttled ingest freezes its viewers

Reports: none; found by [the outside check](outside-check.md#the-fifteenth-round).

**This is still open, and no fix has been tried.** It probably came with [the fix for thin uplinks](bug-a-thin-uplink-froze-every-viewer.md), without which those freeze for up to 12 s.

**How it showed.** What an ingest received was held to 150 kB/s, in a full cluster. All ten viewers of a call froze for 2.5 to 3.2 s. The camera sent 0.5 Mbit/s on an uplink of 20, and left that ingest only after 4 s.

**Cause, by reading.** Small packets get through, so the ingest answers, and the camera takes the loss for a thin uplink. There the second home's copy of the base gives way to the ingest's, which does not arrive.

**A lead.** Both homes share the uplink, so heavy loss on the way to one and none to the other shows that it is not the uplink.

**Test.** `known_issue_viewers_freeze_when_few_large_packets_reach_the_ingest`, in `crates/lab/tests/uplink.rs`, is expected to fail.
