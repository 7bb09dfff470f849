# Turns and seeks in a replay

A replay of 4K on 12 Mbit/s had 16 of 25 turns in time, against 23 of 25 live, and a seek into 8K took 699 ms to become sharp. We blamed the
middle level, which is not recorded. That was only a part of it.

All runs are of [the replay's script](../docs/dev/replay.md#measuring), with 200 s of the built-in walk in MinIO on the same machine. Turns ran on busy cores and seeks on
quiet ones. Each figure is one run unless several are given.

## Most of the miss was the script's

- It throttled a link that the relay had already measured on loopback. The planner distrusts a link for 20 s after a fall, and meanwhile enters tiles at the low level.
- It turned every 1.6 s, and a turn is given up after 2 s. So one turn that stayed soft passed its owed level to the next, and so on: 3 of 24 in one run, and 45 of 50 once mended.

With both mended and the relay unchanged, 22 of 30 became 40 of 40. The device's limit on decoding, our other suspect, never applied.

## The rest was the planner's

With real pictures it assures the focus at most the middle level, and adds the top as a luxury. Without a middle level that is the low one, so each turn fell to it.
Now the focus is assured the top level where there is no middle one, if that takes under 39% of the link by its nominal rate.

| Turns in time | Before | **The focus may have the top** | The same, up to 72% of the link | The middle recorded too | Live |
|---|---|---|---|---|---|
| 4K on 12 Mbit/s | 40 of 40 | 200 of 200 | 20 of 20 | 25 of 25 | 200 of 200 |
| 4K on 8 Mbit/s | 34 of 40 | | | | |
| 4K on 6 Mbit/s | 21 of 40 | 40 of 40 | 24 of 25 | | |
| 8K on 12 Mbit/s | | 21 of 30 | 6 of 20, with the base on 12% of screens | 45 of 50 | 25 of 25 |

**8K on 12 Mbit/s still misses.** Its focus takes 7 to 10.5 Mbit/s at the top level. A resting view is sometimes sharp all over, and cannot be so again after a turn to richer tiles.

- *Recording the middle level too* (commit 5a1a3dd6) cures most of that. It took 30% more storage: 1,570 MB against 1,209. It needs as much more uplink for the top level, and a camera
  could no longer rest that level. Every recording would pay, and replays gain only on links of about a sixth to a third of the sphere's top rate. We left it out.
- *Buffering ahead,* to leave the link free for a turn, was not built. Where turns are late, the focus alone nearly fills the link, so there is no time to buffer in.
- *Withholding the top level* there would put every turn in time, by making the picture worse at every moment. 69% of that focus has the top level now.

## Seeks

The clock used to start once the low tiles had come, and left the top level to the planner. Now the focus's best level goes first, if its chains take the link under 700 ms.

| 8K on 12 Mbit/s, p95 of 40 to 60 seeks | Tiles | The top level | Motion |
|---|---|---|---|
| Before | 193 ms | Not within 1.2 s, in most seeks | 304 ms |
| The focus first, within 500 ms of the link | 224 ms | Not within 1.2 s; the median is 539 ms | 693 ms |
| Within 900 ms | 174 ms | 618 ms | 674 ms |
| **Within 700 ms, and chains are decoded as they come** | 193 to 258 ms | 585, 558 and 592 ms | 690 to 710 ms |

The price is that the picture stands 400 ms longer. At 4K the top level takes 265 ms and motion 321. These seeks look straight ahead, where two tiles make the focus. A view of three would take longer.
Leaving out the focus's low tiles would gain about 40 ms, and show the base for ten times as long, so they stay.
