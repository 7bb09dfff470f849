# What gives way to the base goes by what happens, not by an estimate

**The problem.** Rough camera uplinks froze viewers, and voices stopped for seconds on shared links. Both had been mended case by case, by making an estimate better.

**How we knew.** We read the failing seeds burst by burst. In each, something that should give way to the base trusted an estimate that was wrong just then.

| Link | What the bursts showed |
|---|---|
| An uplink with jitter, batches and reordering | The estimate was 29 Mbit/s on a link of 20. Tiles kept the buffer full while a keyframe of the base was lost three times |
| One that loses 15% in runs | Spare copies of repairs queued ahead of other repairs, until little else was sent |
| One with batches of 40 ms, at the start | The first train came in one batch, so a guess of 116 Mbit/s stood on a link of 8 |
| Eight listeners on a thin link | A feed that sends little has a share that grows to 1. All eight were then sent 250 kbit/s of voices, flooded the link, and were sent none |

## Cameras

A trunk sends no tiles while any of its base is unconfirmed for 100 ms beyond an RTT. A spare copy is dropped if other data of the base waits. And a guessed rate begins with slow start,
which by itself [had gained nothing](link-model.md#what-was-tried). These are simulated runs with a freeze, and stall in ms a minute.

| Uplink | Before | After |
|---|---|---|
| Jitter and reordering | 4 of 60; 518 | 3 of 300; 289 |
| 15% lost in runs | 9 of 60; 2,677 | 1 of 60; 1,552 |
| Batches, at the start | 10 of 200, at 1e026977; 498 | 2 of 300; 441 |

Letting the overdue base exceed the trunk's share or its window gained nothing more. Nor did sampling the capacity across single losses, which we suspected of the high estimate.
In the freezes that remain, either the two homes' copies of a large base overflow the buffer by themselves, or the first estimate is a fifth of the link.

## Voices

Bundles now go by the link's capacity, less twice the base. On a feed with under five times the base they pause while packets meet 100 ms of queue.
Signals in a packet each take at most an eighth of the feed's rate, and next to nothing for 10 s after the link was crowded. Four people talk in these runs, and a relay is killed.

| Runs with a gap of over 500 ms in a voice; with a freeze | Before | After |
|---|---|---|
| Eight on 3.5 times their bases | 24 of 24; none | none of 48; none |
| Two behind one policer, on 2.3 to 3.8 times | 24 of 24; 13 | 3 of 48; none |
| Eight on 2.35 times, where the voices do not fit | 24 of 24; 24 | 45 of 48; 11 |

Without voices, the last link froze a viewer in 2 runs of 16. Pausing also for a late base behind a policer, or for a newcomer's, took its freezes to 12 of 72.
But the policed pairs then had gaps in 64 runs of 72, so only the queue counts.

The outside check had seen gaps of 720 ms in full clusters, and its two seeds showed 541 and 661 ms again. Those listeners were all on one relay, whose bases and recordings a failover had taken past the egress
that is planned for. That left voices nothing. Bundles now always have 2% of the limit. In the one simulated seed of 24 that showed it, the gap fell from 865 to 124 ms.

## Thin links

A burst has at least two packets, which take a link of 0.5 Mbit/s 40 ms. A feed sent the next one with up to 16 ms of the last still queued, and so overflowed a buffer of 60 ms.
It now waits until 3 ms are left.

| Runs of 40 with a freeze | Before | After |
|---|---|---|
| Eight who join together on twice their bases | 10 | 5 |
| Eight on 2.35 times, with a relay killed | 3 | 0 |
| Trial 5000002125, with its outages ending at 40 different times | 7 | 4 |

In the one of those four that we read, a new keyframe comes when a third of the old one has been sent. For those who join together we also tried a slow start that stops at a loss, no tiles before the first picture, and starting at an eighth of the
capacity once others have been noticed. Alone, each saved a third of the freezes or less.

**Not mended.** A far viewer on twice the base whose connections have ended needs a handshake, a request and a keyframe, which together take over 500 ms. And a storm in a small call still raises its egress
by over a half, since links that were 60% full become full. Holding that back would make the storm's turns late.
