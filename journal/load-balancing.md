# Load balancing: a herd, a second move, and regions

**Problem.** In `sim` on `scenarios/fleet.toml` the busiest of 100 relays sent 1.64 times the mean, against an aim of 1.3.
After a rolling restart of 16 relays one held 368 viewers against a mean of 125. A relay that was added got nothing of a
running tour. And in two sites 80 ms apart, half of all viewers were assigned across the gap.

## Why the fleet was uneven

We had blamed the limit of 32 edges to a call, and that was wrong. A fifth of the fleet showed two kinds of relay: about half with
tours at 550 to 820 Mbit/s, and the rest with none at about 180. Six tours of 32 edges should have covered nearly all. But each
took the lightest relay as its next edge, all saw the same loads, half a second old, and all were filling at once: they
took the same ones. A tour's own edges were level all along.

| Option | |
|---|---|
| More edges to a call | Hides it at 100 relays and not at 1,000, and one core feeds them all |
| Fresher loads | A tour takes all its edges in its first 0.6 s |
| Choose small calls' homes by load | They are a third of the load, and tours fill in around them |
| **Draw each new edge from the lighter half** | 1.16, on two seeds |

Seven or eight relays were still drawn by no tour, which only lowers the mean.

## Moving viewers a second time

A standby is chosen long before it is used, so no way of drawing standbys evens out a rolling restart. Viewers must move.

`leave` would have needed no change to the viewer. But it swaps the edge for the standby and only then dials another, so for
two round trips one relay is alone, with no fault to excuse it. In a migration, the viewer opens a third path, and lets go of
nothing until that has answered. `any_relay_may_die_while_viewers_are_moving` kills each of the three.

The ingest decides, every 1.5 to 3 s (`admission/migration.rs`). It moves viewers only where a relay is lighter by 15% and by
16 viewers, only onto relays under half full, and never those of a small call.

- *The first version overshot:* 48 and 102 viewers became 143 and 7. It took a viewer for a fifth of the top rate, and those
  took all of it. A move now counts for the edges' whole load over the tour's viewers. That also keeps six tours from each closing the same gap.
- *A tour at its 32 edges had no place for a new relay,* so it may take one more for each six, from idle relays. At first
  it spent those while it filled, when every other relay looks idle. Now it waits.

| `sim`, before and after | Before | After |
|---|---|---|
| `scenarios/cluster/rolling.toml`, seed 1: busiest over mean, for the whole run | 1.27 | 1.15 |
| Its turns sharp in 150 ms | 97.44% | 97.41% |
| Most viewers on one relay at its end | 368 of a mean of 125 | 145 of 118 (seed 5) |
| 600 viewers on two relays, and two more start at 12 s: Mbit/s from 8 to 40 s | 3,621, 3,662, 0, 0 | 2,367, 2,417, 1,595, 1,074 |
| Their turns sharp in 150 ms | 97.74% | 97.80% |

## A move as the link falls

Thirty random runs of a few hundred viewers had two freezes, both of a viewer whose link fell to five times the base
just before it left a draining relay. The new relay started into a full buffer, heard nothing for a round trip and 200 ms,
and then took the queue for the path. `scenarios/moves.toml` makes that common: 400 viewers, each moving up to nine times.

| Freezes in seeds 1 to 3 | |
|---|---|
| Without the drains | 0 |
| With them | 30 |
| The viewer moves only just after a base has come promptly | 11 |
| And tells the new relay their round trip, from which that knows the least delay before it sends | 3 |

The three that remain fell to under five times the base, about 150 ms away, within 75 ms of the move.
[When a link falls as its viewer changes relay](failover.md#when-a-link-falls-as-its-viewer-changes-relay) ends those too, and drops the first of these two rules.

## A thousand relays

We expected the limit to be the ingest's feeding of its edges, and planned a tree. But 32 edges carry 160,000 viewers, and a tree
would make one edge's death blur its children. It is not built. The limit lay elsewhere: while a tour fills, every relay
that a viewer enters by links with its ingest, which looked at all its links for every packet, and at all pairs for every new link.
With 1,000 relays and 10,000 viewers in 3 s, `perf` on `sim` put about 30 core-seconds there. Links are now found by
relay, only those with media are woken, and a home considers about 100 relays. That leaves under 2, for all relays together.

## Regions

`zone` would not do: zones are a millisecond apart, and keeping a call of four within each of three would triple its trunks.
Measuring each viewer's distance to each relay costs a handshake apiece. So relays have a `region`, and whoever enters by one is taken to be near it.

That is not enough for `age`. One crossing is unavoidable, and 40 ms on top of a playout delay of 270 is over the limit. So
the ingest tells far edges half their round trip, and their viewers take it out of the delay, up to a quarter of that. In
`sim`, `scenarios/cluster/regions.toml` has an age of 292 and 298 ms on two seeds; on real machines it had been 366.

**Not done.** A viewer that a failure has put in a far region stays there, and so do a camera's homes; `age` then fails by up to 60 ms.
It also fails at 140 ms between regions.

## Hoarded tickets

Tickets collected while there is room can all be used once the cluster is full. Short-lived tickets need clocks that agree,
and an idle standby hoards as well as a ticket does. A relay that turned tickets away when full would turn away honest movers
too. What tells the two apart is who they are, which only the site knows: so a token may name its viewer, and then all its tickets are one.
