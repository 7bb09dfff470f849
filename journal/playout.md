# Playout: one steady clock, and a delay that follows the link

**Problem.** The viewer held the whole sphere for up to 168 ms rather than show one late tile, leapt ahead to sharp frames, and dimmed
tiles outside the view. Each was sized to a threshold of the measure, and a person saw the picture stop 6 to 14 times a minute. The
delay was 270 ms on every link, three times WebRTC's on a clean one. This supersedes the holds of [The second](earlier-planners.md#the-second-by-when-a-tile-is-needed)
and the reserve of [Slack for the 500 ms](random-trials.md#slack-for-the-500-ms).

**Now.** A frame is shown when the clock says, with whichever tiles have come. The clock moves toward a target delay by playing 3%
fast or slow, and the sound follows it.

Figures are from `panorelay sim` with recorded heads and seed 11. The first three rows have the old planner.

| `swing.toml` | Turns in 150 ms | Stall, ms a minute | Flicker | Mean age, ms |
|---|---|---|---|---|
| Holds and leaps (another seed) | 98.8% | 759 | 8.4 | |
| Steady clock, at most 260 ms | 98.4% | 6 | 9.2 | 279 |
| At most 200 ms | 98.0% | 13 | 12.3 | 223 |
| New planner, automatic delay | 97.9% | 2 | 2.7 | 284 |
| New planner, always 260 ms | 98.0% | 2 | 2.8 | 284 |

## What counts as jitter

The base alone is no guide: it goes first, so it is on time even when every tile is late. All tiles are no guide either: the relay
sends those at the edge of the view late on purpose, and an entry chain is old by design. So the base counts, and the one tile under
the gaze, from the moment that it is on the screen.

**Wrong guess.** That a late tile would be seen arriving late. The new planner does not send what would miss its frame, so on a swinging
link the delay sank to 130 to 200 ms between falls, which cost a quarter of a point of turns and a quarter more flicker. A fall of the
tile under the gaze now counts as jitter of the whole delay, the headroom went from 1.5 to 2.5 times, and the memory from 20 to 30 s.

So `shortest` is short only where the link has room. On `failover.toml` without loss its mean age was 261 ms, because those links are
full. That follows the order of priority: turns and flicker come before delay. Neither setting goes under one RTT, which is what a
failover takes beyond noticing the failure.

## Running dry

Showing each frame on time and then standing still throws away the one thing that hides a failover on a far, thin link. The old
reserve held each of the last two frames for 168 ms, however short the gap. Now a gap in the base is expected to last as long again as
it has, and the last two frames are spread over that time. A gap that the buffer covers slows nothing. The pinned freeze tests pass
unchanged.

After an underrun the first new frame is shown at once, and the picture plays 20% slow until the buffer is full. It used to be shown at
once and then stand for the whole delay.
