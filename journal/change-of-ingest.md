# A change of ingest that viewers do not see

**Problem.** When the ingest died, every viewer of the call lost its tiles for about 200 ms, and a turn made at that moment was late.
In `failover.toml` a storm comes with a kill, and 1% of its turns were sharp in time.

**Method.** One call of 250 viewers from that scenario, 11 s long, with the storm and the kill at 8 s. From the history, for each frame: when
its base and its first tile reached the median viewer, when it was shown, and with how many tiles. Figures are from `panorelay sim` with recorded
heads, on seeds 1 to 4.

| After the kill, ms | Before | Now |
|---|---|---|
| The camera changes the ingest | 181 | 41 |
| A viewer elsewhere gets the first tile of the frame captured at the kill (133 with no fault; it is shown at 299) | 292 | 161 |
| Tiles shown in that frame and the next three (6 with no fault) | 1.4, 0.6, 2.9, 0.4 | 6, 6, 6.3, 6.5 |

The time went three ways.

1. **The camera waited 120 ms beyond an RTT, counted from the next frame.** It had to, since silence may be the uplink's. But both homes share
   that uplink. If the second answers on time while the ingest's feedback is overdue, it is not the uplink. That is RACK's argument, across two
   connections. The timeout is now twice the worst lateness of the last 30 s, at least 30 ms, counted from the oldest packet in flight.
2. **Most of the missed frames were never sent.** A trunk that began a track sent the chain to its newest frame, which skips up to three frames in four.
   Viewers had 260 ms of buffer and could have shown them all.
3. **The chains went track by track,** and began with what the second home had last reported, up to 200 ms earlier. So the first missed frame
   of the last track came after the newest of all others.

Now the camera sends every frame from the one before the oldest that the old ingest had not acknowledged, in order of frames. Older ancestors
follow the live units. An edge that changes its source is served the same way.

| | Storm turns in time | Median, ms |
|---|---|---|
| Before | 1.5% | 351 |
| The three changes above | 74% | 37 |
| And viewers that suspect their edge after 70 ms of silence, not 120 ([viewer-failover.md](viewer-failover.md)) | 80% | 29 |
| No fault at all | 91% | 12 |

## What gained nothing

- Dropping queued tiles when the new ingest reports what it holds. By then they have left.
- Starting at the oldest unacknowledged frame itself gained 0.5 points. We keep the one before: the ingest may have acknowledged a frame
  and died before passing it on, and everything after depends on it.
- Replaying 150 ms and not 250: no difference. 250 lets one constant serve for both the replay and the ancestors.

## What is left

**A second home without tiles.** In a small call that is not recorded, all viewers are on the ingest and the second has only the base. Viewers who
keep still need no ancestors, but one who turns needs whole chains, and those must come up the camera's uplink first. With 8 and 30 viewers, 22% and 13%
of storm turns are in time (4% and 2% before). Sending unwatched tracks' ancestors after their live units shortened the worst blur from 930 to 640 ms: the
planner does not offer a level that has stopped flowing, so nobody could ask for it. A second home that always pulled every tile would cure this,
for a whole trunk more in each small call, for good.
