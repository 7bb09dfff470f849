# One model of the link

**The problem.** On busy Wi-Fi (15 ms of jitter, and 2% of loss in runs of four) only 35% of turns were sharp in time, and 18% with a shallow buffer. Eight
colleagues on one link had 72 to 80%. `cc` had seven detectors: of overload, overrun, a policer, random loss, a shallow buffer, a thin uplink and a small receive
queue. Each read loss or delay by thresholds of its own, so each took another's cause for its own.

**How we knew.** We switched parts off with `--set`. These are turns in time, for 40 viewers over 45 s.

| | Busy Wi-Fi | With a buffer of 25 ms | Runs of loss alone | Phones on a fixed camera |
|---|---|---|---|---|
| As it was | 39.7% | 21.4 | 91.2 | 42.1 |
| No backing off for delay or overload | 85.8 | 75.7 | 98.5 | 44.6 |
| Nor for a policer | 85.8 | 77.2 | 98.5 | 45.3 |
| And the change detector at 25 ms | 92.4 | 89.7 | 98.2 | 46.1 |

We had suspected the estimate of the capacity, but most of the harm was the controller's. Jitter that keeps packets in order holds a whole train for about three
quarters of its range, which looks just like a standing queue. And one run of four losses was over 4% of half a second's packets. The phones' trouble is not the link.

## The design

Each property of a link is measured once, by a sign that nothing else causes (`crates/cc/src/link`).

| Property | Sign | What it replaced |
|---|---|---|
| Jitter | Packets that arrive closer together than the link carries them. A queue can only spread them | The detector of a radio's batches, with its own kind of sample |
| Drops, as against random loss | More tails of bursts are lost than heads that met no queue | The tests of loss in the detectors of overload, overrun, policer, random loss and shallow buffer |
| The buffer | The queue at such a drop | The search for a burst length. Packets beyond it also leave the model of the queue |
| A policer | What passes between such drops, if no queue explains them | The cut of the capacity at an overrun |
| Other flows | What the first packet of a burst waits beyond our own | Guessing that from our own share |

The controller then has one rule for an overload: a long queue or drops, on a link that is shared or has under 2.8 times the base. A sender that is alone has its window,
and leaves no link idle after a fall. Shares are cut, and a link counts as crowded, only under *strain*, which all flows see alike: drops, or 150 ms of queue.
The test of a camera's guessed rate and the detector of Firefox's receive queue remain, since neither reads a sign that another cause gives.

## What was tried

These are single tuning seeds, on which a point is noise.

| Change | Result |
|---|---|
| Trains that go on across bursts while the link is surely busy | Mixed links 74.1 to 79.0%. Kept |
| Keeping the old sampler of whole batches beside the new one | Radio 93.9 to 95.2%, but mixed links 84.0 to 79.3%. With reordering it got no whole batch, and held 23 Mbit/s on a link of 20 for good. Removed |
| Jitter only from packets that catch up | It saw 4 of 10 ms on a fast shared link, whose trains last 2 ms. A stretched gap before a squeezed one now counts too |
| The mean queue as the signal, on every link | Three on a link 90.7 to 94.2%, but mixed links 79.5 to 66.3%. It now counts only as far as the link is shared |
| A target that grows with a power of the share | The same as the logarithm: 93.5% and 98.0 against 93.5 and 98.6 |
| A target that rises twice as fast | Eight on a link 97.8 to 82.3%, since keyframes then strain the link |
| One lost tail as a drop, less a doubt that grows with random loss | Three on a link 86%. A full shared buffer drops heads too, so thin offices stalled twice as long. One loss now counts only until the path is known |
| A probe that waits up to 15 ms for the queue, to save sends | 7 runs of 24 froze on a lossy uplink, for 3 |
| A run of three missing packets is lost without waiting for reordering | Mixed links 84.1 to 85.6%, radio 95.5 to 95.2 |

**A wrong guess.** A train's warm-up was first counted in the time that the *estimate* gives its packets. With an estimate fifteen times too high, no train ever
outlasted the jitter, and the estimate stayed. The arrivals now bound a train's length too.
