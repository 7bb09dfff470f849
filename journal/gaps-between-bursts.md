# Gaps between bursts, on a shard that is short of CPU

## The problem

When one of `five-thousand`'s two relays died, the other's shards had 800 µs a second for each viewer, and only 77% of all turns were in time. We took that for a plain lack of CPU.
But on one shard with 1,100 such viewers, where 17% of turns were in time after the death, the kernel's counters showed about 33 sends a second to each. The widest gap allows 20.

**A late shard sent more.** A burst that was late drew a bare acknowledgement after 45 ms, and a heartbeat after 67. Each costs about a third of a burst, so the shard grew later still, and then shed tiles,
which saves a light viewer next to nothing. [Earlier](viewers-a-core.md#a-shard-that-is-short) we had counted those sends on a shard that was not late, and dismissed them.

## The design

- The gaps follow the load by degrees, where they had three steps. Steady heads get up to 45 ms. Beyond that, turning heads get up to 45 ms and steady ones 78.
- Acknowledgements and heartbeats wait out the gap.
- The session times the gap, and not the feed. So a turn, or a loss of the base, cuts it short.
- Tiles are shed only for lateness that wider gaps cannot absorb.
- Admission counts the bursts that the widest gap would save as work that can be shed, at 10 µs each, where about 20 were measured. Before, turning heads got a gap whenever a full relay gained viewers, just to show the saving.

The same shard then had 95% of turns in time after the death. That is one run of each, on a busy machine, and both were void for a driver that was late. These changes were built together.

## What a gap costs in turns

In `sim`, `five-thousand` with 400 viewers, and a gap of 45 ms forced on steady heads. Each figure is the loss against the same build without a gap, in points of turns within 150 ms.

| | Loss | Seeds |
|---|---|---|
| The three steps | 1.2 | 5 |
| A burst by a timer exactly at the gap's end, sized 5 ms smaller | 1.9 | 5 |
| By the first report after the gap, and never a longer gap than the last burst was sized for | 1.8, with a newer planner | 3 |
| That, and plans as often as without a gap | 1.6: dropped | 3 |
| That, and no gap for a feed's first 700 ms | 1.8: dropped | 3 |
| That, and a burst rounded up to one packet and not two | 0.2 | 3 |
| That, and the gap taken off the queue that the congestion controller sees | 0.0 | 3 |
| **The last two together** | **0.0**, and stalls of 36 ms a minute for 44 | 3 |

These are the seeds that it was chosen on. With the widest gaps for all, the last row loses 2.4 points. On three fresh seeds the design loses 0.0, 0.6 and 0.0, and 1.7 to 2.6 with the widest gaps.

**A sender backed off for its own queue.** We had put the whole loss down to the longer queue that a falling link finds. The judge's reasons showed a third of it as a rate that was too low for seconds.
On a link of 0.4 Mbit/s the rate fell to half. On a link that is shared, all of the queue still counts.

On `capacity`'s links of 3 to 25 Mbit/s a steady head's gap still costs 0.3 points, at 22 ms as at 45. That is a fifth of all late turns, so a shard with CPU to spare has no gap.

**The timer** also made a burst fetch the viewer's state anew, where a report has just fetched it.

## On 32 cores

One run each, with a profile, of the design with the timer and before the sender was mended:

| | Admitted | Turns in 150 ms | Failed guards |
|---|---|---|---|
| `five-thousand` | 9,256 of 10,000 | 88.8% | `join` |
| `tour-light` | 14,215 of 20,000 | 83.3% | `sharp`, `join` |
| The same, with admission by CPU turned off | 20,000 | Void | After the death the driver ran 9 s late |

A light viewer took 750 to 810 µs of a full shard there, and 700 to 850 of the driver. So `tour-light` fits neither its twelve surviving shards nor the machine.
