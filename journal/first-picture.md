# The first picture

## The problem

A join on the hall took 330 ms at the median, on links of 3 to 25 Mbit/s with round trips of 20 to 60 ms. The first packet of media came after 180 to 190 ms, and the rest went on the base's chain of 20 to 45 kB, at about 1 Mbit/s.
A feed starts at four times the base, which suits the synthetic source. The base of real pictures is a two-hundredth of the top level, and not a sixtieth. The aim was 200 ms, with no link the worse for it.

## The options

| Option | Median, ms | Why not, or why |
|---|---|---|
| Start the base at 3 Mbit/s, with a shorter first delay | 241, in a prototype | Links of 0.6 to 1.5 Mbit/s lost packets and failed `age` |
| Go as fast as the first feedback allows | Not run by itself. It is a round trip more than the last row | That round trip is the largest part that can be saved |
| Send the base with the assignment | Not built | The relay that admits a viewer seldom has the call, and would have to enforce its admission too |
| **Measure the link while the viewer dials its edge** | **229** | The link is idle for those two round trips, so the measure costs no time |

## The design

- The relay that admits a viewer sends three packets of padding after the assignment, each of 40 ms of the base. The viewer keeps that connection until its edge's is open, and names the train's rate in its `start`. Older clients ignore the train, and start as before.
- The chain goes at that rate less 16 times the base, which is left for others on the link. Tiles and later keyframes keep to the usual slow start.
- The frames of the last 120 ms follow the chain. The first picture is then due as it arrives, with a full buffer behind it, so the first delay did not have to shrink.
- A train that shows under six times the base is ignored, and such a link is treated as before.

It applies to takes whose base is under a hundredth of the top level, as it is in all our clips. The synthetic source joins as before, **so the random trials do not exercise it.** [Runs with faults](#through-faults) stand in.

## Results

All figures are simulated, on seeds 2001 to 2004, beside a322ce73. Each run has 48 or 60 viewers, who join in its first 6 s. Cells are the median, p90 and p99 in milliseconds. *Stall* is a viewer's mean in its first 2 s.

| Links, in Mbit/s | Before | After | Stall, ms |
|---|---|---|---|
| The hall, 3 to 25 | 328; 448; 514 | **229; 345; 445** | 1.7; 0 |
| The same, if all join in the call's first 3 s, when chains are shorter | 312; 427; 509 | 210; 322; 446 | 1.9; 0 |
| One relay, so that nobody dials again | 313; 414; 510 | 203; 312; 431 | 1.5; 0 |
| By WebSocket | 328; 446; 514 | 228; 335; 441 | 2.1; 0 |
| LTE traces | 331; 447; 533 | 267; 407; 478 | 1.8; 0.4 |
| 150 to 250 ms away, with 1% loss | 1,051; 1,303; 1,520 | 886; 1,124; 1,324 | 12; 6 |
| `lean`, 0.75 to 6 | 230; 329; 398 | 205; 288; 382 | 12; 0.5 |
| 1.5 to 3 | 358; 484; 566 | 333; 469; 521 | 0.9; 0 |
| 0.6 to 1.5 | 472; 752; 1,004 | 464; 749; 1,013 | 2.0; 1.9 |
| 0.35 to 0.6, which is about twice the base | 959; 2,483; 3,288 | 973; 2,559; 3,278 | 98; 61 |
| 1.5 to 10, with a buffer of 20 ms | 336; 464; 529 | 294; 420; 499 | 1.7; 0.2 |
| A policer of 1 to 6 | 326; 443; 513 | 191; 272; 381 | 3.1; 1.4 |
| The same, with a bucket of 50 ms | 328; 455; 548 | 253; 419; 531 | 2.1; 2.6 |
| A radio of 0.6 to 6, with batches of 20 ms | 475; 637; 776 | 375; 625; 801 | 12; 16 |
| Eight on 10 to 25 | 361; 524; 701 | 228; 340; 458 | 3.0; 0.6 |
| Eight on 4 to 6 | 422; 669; 841 | 376; 637; 822 | 8; 5 |
| Eight on 4 to 12, who join within 300 ms | 295; 377; 503 | 239; 349; 564 | 10; 10 |

**What got worse.** In each of the last two rows one run of four failed `age`, at 310 and 342 ms, and none had before. Those runs have no warm-up. With one of 6 s, eight on 4 to 12 Mbit/s had an age of 290 ms against 293.
The radio dropped 0.7% of packets where it had dropped 0.35%, since a batch makes a train seem fast, and the small bucket 5.1% against 4.5%.

| The hall, with one part left out | Median; p90, ms | Stall, ms |
|---|---|---|
| The train | 326; 445 | 0 |
| The frames before the newest | 236; 357 | 10.5 |
| The room for others | 209; 283 | 0 |

The last row is nearer to the aim, but eight viewers on 4 to 6 Mbit/s then stalled twice as long, and failed `age` in most runs. With half the room they still did.

## Through faults

Forty viewers each stayed for 2 to 6 s, on six relays that were killed, paused, cut off and drained in turn, and then lost a zone. Each cell has about 1,550 joins, on the same seeds. *After* includes [the quicker standbys](new-standbys.md) and changes to the planner.

| | Join before: median, p99, longest | After | Longest gap, ms | Stall, ms a minute |
|---|---|---|---|---|
| The hall | 345; 619; 885 | 230; 531; 824 | 92; 80 | 24; 5 |
| `lean` | 263; 563; 1,056 | 240; 547; 1,003 | 155; 217 | 218; 35 |
| `lean` on 0.15 to 3 Mbit/s, 20 to 150 ms away, with 2% loss | 493; 1,157; 1,780 | 455; 1,188; 1,767 | 534; 368 | 957; 662 |

No promise was broken after, and one viewer had frozen before. In the last row `age` failed in three runs of four, where it had in two.

## What failed

- **Leaving the chain's rate in force during slow start.** The next keyframe then went to all eight viewers of one link at its full rate, and their stall doubled.
- **Believing a slow train.** A radio's batch that splits it makes 6 Mbit/s look like 0.45, and the chain then crawled for 700 ms.
- **Numbering the feed's packets from 0 after a train on the same connection.** The train's packet then confirmed a lost one of the keyframe, and that viewer waited 2.3 s. We had first blamed shallow buffers for the slow joins that this caused.
- **Naming only 70% of the train's rate** cost 6 ms, and helped no link. A fourth packet changed nothing that we could measure.
- **Taking a newcomer's first losses for a crowd,** as the viewer does otherwise. After a chain at full rate they show only a small buffer, so a viewer that has measured its link does not.

## What stands in the way

The aim is missed by 30 ms. Two handshakes and two requests are four round trips, so the median viewer has its first unit after 186 ms, and the chain's bytes take about 25 more on its link.
Less would take a join without the second handshake, which a call that lives on one of many relays cannot offer, or shorter chains of the base.
