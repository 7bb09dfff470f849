# A throttled ingest froze its viewers

Reports: none; found by [the outside check](../outside-check.md#the-fifteenth-round). It came with [the fix for thin uplinks](a-thin-uplink-froze-every-viewer.md).

**How it showed.** What an ingest received was held to 150 kB/s, in a full cluster. All ten viewers of a call froze for 2.5 to 3.2 s. The camera sent 0.5 Mbit/s on an uplink of 20, and left that ingest only after 4 s.

**Cause.** Small packets get through, so the ingest answers, and its trunk takes the loss for a thin uplink. There the second home's copy of the base gives way to the ingest's, which did not arrive.

**Fix.** Both homes share the uplink. So a home is *starved* if it loses two fifths of its bytes, the other under half as much, and neither has just met a queue. Nothing gives way to a starved ingest, and its estimate no longer caps the other trunk's.
Once a second home that loses next to nothing is 150 ms of the base ahead, it becomes the ingest, and the starved one is replaced if there is a third relay.

| 400 random scenarios each, on seeds that nothing was tuned on. A home ails for 4 s | Runs with a freeze | With saving paused for over 2 s |
|---|---|---|
| Nine in ten large packets are lost, on 20 to 300 times the base | 149 to 0 | 114 to 4 |
| The same on 2.5 to 8 times the base | 195 to 40 | 57 to 13 |
| A policer of 0.3 to 12 times the base | 6 to 0 | 58 to 8 |
| A shaper of those rates | 2 to 0 | 67 to 15 |
| No home ails: a policed uplink, and a relay fails | 4 to 5 | 5 to 7 |
| No home ails: an uplink that swings down to twice the base | 48 to 48 | 33 to 22 |

The figures include [the trains that test a thin uplink](a-camera-takes-a-wide-uplink-for-a-thin-one.md).

With real processes, the run that showed it now has no gap over 380 ms. Its longest pause in saving is 2.4 s, in a full cluster.

**Tried first.** Without the conditions on the queue and on the second home's losses, an uplink's own overflow passed for a starved ingest. Changes of home rose by half on policed and on swinging uplinks.

**Cost.** On a thin policed uplink the homes change 4% more often. On a policed one of 5 to 80 Mbit/s with no relay failing they change 0.8 times in 17 s and not 0.55, nearly always in a recorded call,
and viewers stall for 60 ms a minute and not 52 (400 runs). No more of them freeze. Other uplinks of those rates showed no change in freezes: 150 runs each with bursty or heavy loss, jitter, reroutes, swings,
shallow buffers or two relays, and 650 with a relay failing. But a recorded camera on such an uplink changes homes 0.7 to 1.8 times in its first 17 s, before this fix and after it, and in 0.1.0 hardly ever.

**What is left.** On a thin uplink viewers still freeze in one run of ten, mostly on under 0.35 Mbit/s. There a base of 67 kbit/s has few large packets to judge by, one packet is itself a queue of 40 ms,
and what the ingest lost must cross again. Of 200 such runs, 54 froze in 0.1.0, for up to 17 s, and 19 do now. Allowing for a packet or two in that queue gave 18 and 19 runs of 200 for 22, which is within chance, so it was undone.

**Tests.** `nobody_freezes_when_few_large_packets_reach_the_ingest`, in `crates/lab/tests/uplink.rs`. What is left: `known_issue_viewers_of_a_camera_on_a_thin_uplink_freeze_when_few_large_packets_reach_the_ingest`.

**Later.** It is rarer on thin uplinks (`viewers_of_a_camera_on_a_thin_uplink_mostly_come_through_a_starved_ingest`). [Thin links at one relay's failure](../thin-links-at-a-failure.md) has the causes, the changes and their figures.
