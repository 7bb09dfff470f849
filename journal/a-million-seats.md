# A million seats

## The problem

A call's homes keep every seat, on the thread that also forwards the call. Timing the ledger's functions alone showed how long that thread stood still.

| Before, ms | 100,000 seats | 1,000,000 |
|---|---|---|
| Forgetting a dead zone, 30 s later | 189 to 264 | 8,100 to 9,100 |
| A new ingest or a lock, which reviewed all seats | 26 | 324 |
| A round of counting for `max_viewers` | 29 | 370 |
| A guide's search; a census | 16; 6 | 173; 62 |

New standbys all came from the ingest, paced at 10,000 a second, so the last of a million viewers would have waited for 67 s.
Reading the code showed two more limits. A lock's seats took 2 MB for a million, and the homes' count 11 bytes for each viewer whom its token names. A message may have 1 MB, and a longer one closes the link.

## Why the ledger stays at the homes

The plan was that a seat lives at its edge and its standby, its number names its issuer, and the homes keep only sums. It was given up on paper, because it cannot be exact.

| Design | Why not |
|---|---|
| Edges keep seats, and homes add up their counts | A token that names its viewer has one seat, however many windows it opens. Two of them at unrelated edges share no ticket and no issuer, so a sum counts two. `max_viewers` would refuse a viewer with room left, the guide's total would be wrong, and one seat could have two leases |
| The same for seats without a name only, each ticket naming the edge that has its seat | Anyone can keep old tickets, which name an edge that has since handed the seat on or has died. The relay that is shown one cannot tell a viewer who fails over from one who returns after its place was given away. Telling them apart takes a record of each seat that outlives its edge, which is the ledger |
| A lock names each issuer's last number | It would name all who have left too. They would get back in, and the guide's list of who may enter would grow with everyone who ever came |
| Cells of relays, each with two keepers | A viewer who moves to another cell counts twice for 30 s |
| The ledger split by the seat's number among many keepers | This is exact, and is the way on if a home's memory or total work becomes the limit. But each edge then needs links to all keepers, a zone's loss replaces a third of those at the worst moment, and the limit needs a budget across them. All that would run only in the largest calls |

So the ledger stays, and nothing that it does may take long. **Its memory, and its total work after a failure, still grow with the call.**

## Steps

- **Whatever concerns all seats is a cursor** that moves by 1,024 seats in a step: forgetting dead relays, reviews, the count and searches. A small call's first step is its last, so it behaves as before.
- **The seats that a lock would name are kept up to date,** as a compressed bitmap. A million take 375 kB as text if a third have left. They go to one link in each step.
- **Edges share a budget of 100,000 changes a second** for each home. Arrivals and those who wait for a verdict go first.
- **An edge says while its first report is incomplete.** Before, a new home took itself to know all seats after a second. Now it admits nobody to a call with a limit until it does, and a lock waits for a home that does.

## Standbys

The ingest of a call of over 2,000 names 8 partners in each of up to three zones for each edge, every 2 s. A shard draws among them by their room, without asking even its own router.

- Drawing the partners at random would name some relays twice as often as the mean, and some never. So the edges of a zone are spaced evenly along the relays of the next.
- An edge does not know which partners have died. The viewer says which relays have failed it, so it gets one in another zone than those. Believing other viewers too would let one of them steer everybody's standby.
- A shard dropped requests beyond 250 a second, and the viewer asked again after a second or more. They now wait for their turn.
- Smaller calls still ask a home, which sees each standby as it gives it. That matters in a full cluster, and a home answers 2,000 in a fraction of a second.

## Handshakes

Browsers learn the ports of all shards, but a native client knows only the first. At 300 joins a second that shard had twice the work of the others.

| Option | Why not, or why |
|---|---|
| All shards share the first port as well | It must then do without receive offload, which trunks need, and each connection must remember its socket |
| Another shard answers from its own port | A NAT drops that |
| The load driver asks for the ports, as a browser does | It would hide the fault, and leave it for the library's users |
| **The shard refers the newcomer to another port** | It takes no keys or state, and one round trip. It is done only in a rush that falls unevenly |

Three shards were then busy for 25, 23 and 22% of their time, in one run of a dev build.
