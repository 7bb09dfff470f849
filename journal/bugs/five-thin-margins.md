# Five faults behind the tests that tipped at any change

**Found by.** Two fault tests had been eased, and three more failed with [the allowance for a wandering delay](../wandering-delay.md). Each had been put down to luck, or to the last change made.

**Method.** We logged every packet and each sender's state at each burst, and read the freeze. Then we ran the trial as a family, with its faults moved in steps of 7 ms or with other seeds, so that a cure shows as a wider margin and not as a lucky run.
None of the five was caused by the change that showed it.

| Test | Family | Before | After |
|---|---|---|---|
| Trial 20000088, as its camera returns | 160 timings | 4 froze | None |
| A slow relay is left | 600 runs | Seed 143 had a gap of 553 ms | It has 221 ms, and none freezes |
| Trial 6002271 | 40 timings | 23 froze, and all had a gap of over 300 ms | None froze, and 2 had such a gap |
| Trial 9166 | 24 timings | 2 froze | None |
| Ingests behind a long queue | 15 seeds | Saving paused for over 2 s in 3 | For at most 1.5 s |

## Lists for a camera that was out

The ingest went on telling its camera which tracks were watched, all through the camera's outage. With 256 tiles a list has 4 kB. On the camera's return, the reliable stream sent all 24 at once, and then again, since they had overflowed the relay's own card.
That was half a second of an egress of 3 Mbit/s. The pacer had admitted each list when it was written, and knew nothing of this. A camera that has been silent for 160 ms is now told nothing until it is heard again.

## A queue that the last relay had left

A new feed's first packets waited 100 ms behind the old relay's last ones. It took that for an overload of a shared link, cut its share to a sixth, and then sent a keyframe of 29 kB over an idle link at 0.4 Mbit/s.

The packets that it had sent before the cut told the truth: they had the link to themselves at the full rate. So a cut is now undone if 40 ms of such packets meet no queue and fill four fifths of the link's time, as the Eifel algorithm undoes a spurious timeout.
On a link that is really shared, others' packets lie between them, and the cut stays.

## A trunk that began behind a missing unit

An edge began to pull from an ingest at which one unit of the base was still on its way. The newest frame's chain ended at that hole, so the keyframe before it was queued as an optional older frame, with the tiles' priority. A full relay never sends those.
The missing unit then came, and was passed on without its parent. A trunk now also starts with the chain of the last unit before each hole.

## A handshake that had lost a packet

Back from an outage, a viewer reached two relays 20 ms apart and asked the first. The last packet of that handshake was lost. The second had welcomed the viewer after one RTT, but was asked only 60 ms later.
A relay that takes longer to answer than it took to shake hands now loses its head start to one that has answered. This trial still has little slack, since it needs three round trips of 135 ms.

## A home that had just caught up

After a throttled ingest had been left, the new one lacked some frames for a second, and then copied them to the new second home. A home that is awaited during such a pause has only half of the usual 900 ms. On an uplink with an RTT of 140 ms,
that ran out during the round of confirmations, so the camera left a sound home for the throttled relay. The full time now applies once both homes have the frame.

We first suspected the rule that tries another home when the lag keeps growing. Forbidding that to return to a relay that had just been left changed nothing.
