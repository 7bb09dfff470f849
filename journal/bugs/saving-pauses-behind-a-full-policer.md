# Saving pauses behind a full policer

Reports: none; found while testing [the fix for a throttled ingest](a-throttled-ingest-freezes-its-viewers.md). **Open.**

**How it shows.** A camera 140 ms away sends all its levels through a policer that they just fill. Saving paused for over 2 s in 21 runs of 648, at worst for 9.4 s. No frame was lost.

**Causes.**

1. A level that is whole leaves no room for what must be sent again. That goes ahead of tiles only until 2 s into a pause, and only while the ingest lacks it. The second home's share waits until the ingest's trunk is idle.
2. The policer drops most of a burst to one home, which then passes for congested alone for 2 s, even if it has since lost nothing. It is replaced, and its successor needs whole chains.
3. The second home's trunk takes the little that it has sent for the policer's rate. If it becomes the ingest, `assume` lifts that limit only until the next feedback. In two traces the camera then sent 0.1 to 0.6 Mbit/s on a link of 8 for over five seconds.

**Tried,** on 400 fresh seeds of that link:

| Change | Pauses over 2 s | Over 3 s | View at the base |
|---|---|---|---|
| None | 16 | 7 | 11.0% |
| A: resending stays urgent after 2 s, when the level is fitted | 15 | 6 | 11.3% |
| B: a new ingest's trunk forgets the policer | 22 | 4 | 6.3% |
| A and B | 21 | 3 | 6.6% |
| Those, and a home that is sound again is not called lossy | 19 | 2 | 6.5% |
| Those, and resending is urgent whichever home lacks the frame | 12 | 0 | 7.1% |

None was kept. None ends the pauses, and the last has not been measured on other links as a whole. B alone, in 600 runs on other policed, lossy and failing uplinks, had 5 runs with a freeze for 3, and 17 with a pause for 15.
The last step, with urgency for 8 s, had 11 runs of 48 freeze at 15% of loss, for 8. The lead is to measure all four together more widely, and to keep a share of the uplink for resending even when every level is whole.

**Tried since,** on 200 more fresh seeds:

| Change | Pauses over 2 s | Over 3 s | View at the base |
|---|---|---|---|
| None | 10 | 4 | 12.3% |
| C: all four of the above | 7 | 2 | 7.4% |
| D: C, and the second home's backlog goes ahead of its tiles when it alone lacks the frame | 11 | 1 | 7.4% |
| E: no unit of a frame is sent again before all its others have been | 8 | 1 | 12.3% |
| F: a second home is not blamed for losses while the ingest's trunk is policed | 7 | 2 | 12.9% |
| Resending is urgent whenever saving is over 2 s behind | 18 | 14 | 19.2% |
| D and E | 7 | 0 | 7.3% |
| D, E and F | 9 | 0 | 7.2% |

None was kept. Together they shorten the longest pauses, but as many runs break the limit of 2 s, within chance.

Queueing no backlog for the ingest while saving waits for the second home alone, so that its trunk goes idle, did not help either: 8 runs of 160 paused for over 2 s and 4 for over 3 s, against 6 and 1.

**Test.** `known_issue_saving_pauses_behind_a_policer_that_the_live_tracks_just_fill`, in `crates/lab/tests/uplink.rs`.

**Later.** It is far rarer (`saving_catches_up_behind_a_policer_that_the_live_tracks_just_fill`). [Full uplinks and overflowing buffers](../full-uplinks-and-buffers.md#saving-on-a-full-uplink) has the causes, the changes and their figures.
