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

## Results

All are simulated. The first two columns differ only by the model's first working form, on a tuning seed. The last is from three fresh seeds (601 to 603) by
`scripts/turns.py sim --only cliffs rough`, which gives the worst. It includes the changes to the planner and to keyframes up to 1e026977.

| Turns in time | Before | The model alone | With all changes |
|---|---|---|---|
| Busy Wi-Fi | 39.7% | 95.3 | 94.8 |
| With a buffer of 25 ms | 21.4 | 94.7 | 94.3 |
| Phones on a fixed camera | 42.1 | 45.8 | 68.1 |
| Eight on a link | 79.6 | 97.8 | 97.8 |
| Three on a link | 83.6 | 88.6 | 91.4 |
| Radio | 90.1 | 95.1 | 91.5 |
| Links that swing; LTE; far | 97.7, 93.6, 86.8 | 98.2, 94.8, 89.6 | |
| Mixed links: up to 25 ms of jitter and 4% of loss | 49.7 | 79.0 | |
| Five on one line, each on Wi-Fi | 65.3 | 74.4 | |

On the fresh seeds both Wi-Fi cohorts fail the `join` guard, three on a link fail `sharp`, and the phones fail `fair`, `sharp` and `stall`.

| Fresh seeds: runs with a freeze; stall in ms a minute | 06bdbae | 1e026977 |
|---|---|---|
| An uplink that loses 15% in runs | 9 of 60; 3,986 | 3; 2,524 |
| An uplink with batches of 40 ms, at the start | 18 of 200; 798 | 10; 498 |
| An uplink with heavy jitter and reordering | 1 of 60; 848 | 2; 548 |
| Eight viewers on a link that swings | 0 of 40; 607 | 0; 591 |
| Eight on a thin link with a shallow buffer | 0 of 40; 161 | 0; 189 |
| Far viewers on thin links, with kills; with pauses | 0 of 80; 565, 603 | 0; 393, 547 |

So no known freeze has gone. Of 28 seeds that once broke a promise, one does again: trial 5000002125, whose picture was known to return within 60 ms of the limit.
Nor are there fewer constants: `cc` has about six more.

## What was tried

These are single tuning seeds, on which a point is noise.

| Change | Result |
|---|---|
| Trains that go on across bursts while the link is surely busy | Mixed links 74.1 to 79.0%. Kept |
| Keeping the old sampler of whole batches beside the new one | Radio 93.9 to 95.2%, but mixed links 84.0 to 79.3%. With reordering it got no whole batch, and held 23 Mbit/s on a link of 20 for good. It was last in 39784ed2 |
| Jitter only from packets that catch up | It saw 4 of 10 ms on a fast shared link, whose trains last 2 ms. A stretched gap before a squeezed one now counts too |
| The mean queue as the signal, on every link | Three on a link 90.7 to 94.2%, but mixed links 79.5 to 66.3%. It now counts only as far as the link is shared |
| A target that grows with a power of the share | The same as the logarithm: 93.5% and 98.0 against 93.5 and 98.6 |
| A target that rises twice as fast | Eight on a link 97.8 to 82.3%, since keyframes then strain the link |
| One lost tail as a drop, less a doubt that grows with random loss | Three on a link 86%. A full shared buffer drops heads too, so thin offices stalled twice as long. One loss now counts only until the path is known |
| A probe that waits up to 15 ms for the queue, to save sends | 7 runs of 24 froze on a lossy uplink, for 3 |
| Slow start for a far camera whose first train showed nothing | As many freezes (12 of 151), and twice the stall |
| Taking such an uplink for just ample | 8 starts of 200 froze for 11, but stall rose from 640 to 1,608. It is in fdec4d2f |
| Repeating a lossy uplink's retransmissions 0, 1 or 2 times | 4, 2 and 1 runs of 24 froze. Two are kept |
| A run of three missing packets is lost without waiting for reordering | Mixed links 84.1 to 85.6%, radio 95.5 to 95.2. Kept |

**A wrong guess.** A train's warm-up was first counted in the time that the *estimate* gives its packets. With an estimate fifteen times too high, no train ever
outlasted the jitter, and the estimate stayed. The arrivals now bound a train's length too.

## Two faults that it brought out

**A very thin uplink collapsed.** On 0.28 Mbit/s, a camera's trunks took its own handshakes for a download, and competed with them. Over 80 seeds the longest freeze
was 1,236 ms on average. Trunks now wait 3 s before they compete, as feeds do (969 ms), and messages wait longer for the base (717 ms). One seed still reached 2.6 s.

**A viewer left a sound relay** in about one run of eight with 40 viewers, before the model too. Its link overflowed twice within 2 s, and the standby's answers after
the first time cleared the link of the second. They now lapse once 16 packets have come without a loss.
