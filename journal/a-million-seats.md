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
- **Edges share a budget of 100,000 changes a second** for each home, which has [since become 30,000](an-event-of-100000.md#a-home-that-is-swamped). Arrivals and those who wait for a verdict go first.
- **An edge says while its first report is incomplete.** Before, a new home took itself to know all seats after a second. Now it admits nobody to a call with a limit until it does, and a lock waits for a home that does.

### Results

`cargo bench --bench home` drives one real ingest by scripts for its peers, in a call with a limit, of whose viewers a third have left. It times each step together with its JSON, and has no media, encryption or sockets.
These are three runs of af65e5be on an idle 32-core EPYC VM, without a profile. The changes were measured together.

| A million seats on 1,000 relays | Takes, s | Thread busy, % | Longest step, ms |
|---|---|---|---|
| A new ingest learns all seats | 21 | 30 to 36 | 3.0, 4.1, **5.6** |
| Nothing happens | | 2 to 3 | 2.1, 2.2, 2.4 |
| A search by name, which all match | 1.5 | 37 to 40 | 3.0, 3.6, 3.5 |
| The other home counts | 2.9 | 10 | 2.8, 3.1, 3.1 |
| Relays ask for blocks for 5,000 newcomers a second | | 12 to 13 | 3.2, 3.7, 3.0 |
| A zone is lost, until all its changes are reported | 22 | 28 to 30 | 3.6, 3.6, 4.1 |
| Its relays are forgotten | | 4 | 3.8, 2.8, 2.8 |
| A lock | | 31 to 33 | 3.1, 2.8, 3.1 |
| 100,000 seats on 150 relays: the worst of all these | 2.2 | | 1.2, 1.2, 1.9 |

The aim was 5 ms, and one run of three missed it once. Two of those milliseconds are the tick's passes over 1,000 links, which have nothing to do with seats.
The price is time: for 2 s at 100,000 and 21 s at a million, a new ingest admits nobody to a call with a limit, and new standbys wait for their leases.

Timing the ledger alone had missed three costs. The benchmark showed the first two, and reading the code the third.

- A lock's seats were written out for every link at once, and again for each dead relay that was dialled: 67 ms on a busy machine.
- A round of migration searched all relays for each viewer that it moved: 18 ms. A round now has a budget of comparisons, which binds only in clusters of over a dozen relays.
- In a call with a limit, each block of a rush had the other home list all its seats. It is now asked only when half of the ingest's share is used.

**What is left.** Both ends of each new link of a locked call still send each other all its seats. Beyond the first 1,024 who knock, the count includes those at a relay that has died, for 30 s.

## Standbys

The ingest of a call of over 2,000 names 8 partners in each of up to three zones for each edge, every 2 s. A shard draws among them by their room, without asking even its own router.

- Drawing the partners at random would name some relays twice as often as the mean, and some never. So the edges of a zone are spaced evenly along the relays of the next.
- An edge does not know which partners have died. The viewer says which relays have failed it, so it gets one in another zone than those. Believing other viewers too would let one of them steer everybody's standby.
- A shard dropped requests beyond 250 a second, and the viewer asked again after a second or more. They now wait for their turn.
- Smaller calls still ask a home, which sees each standby as it gives it. That matters in a full cluster, and a home answers 2,000 in a fraction of a second.

**The aim of 2 s is missed, and the relays are no longer the reason.** We had guessed that a shard's limit of 250 a second would be, but at 1,000 a second the last viewer was no sooner.
A viewer reports to an idle standby once a second and repeats that after 250 ms. It gives the standby up after 800 ms more, and asks at a random moment within 400 ms. So a call of 300 takes as long as a large one.

| 2,200 of the event's viewers on nine simulated relays, of which a zone dies; one seed | Median, ms | Last, ms | Relays' CPU, s |
|---|---|---|---|
| Defaults | 1,579 | 2,779 | 20.9 |
| `session.move_interval=1ms` | 1,555 | 2,779 | |
| `failover.keepalive_interval=500ms`, `failover.standby_jitter=100ms` | 1,461 | 2,228 | 21.2 |
| 400 ms, 100 ms, and `session.move_interval=2ms` | 1,344 | 1,953 | 21.3 |

The last row meets the aim. It is not the default, since it changes every viewer's packets and has not been through the fault trials.

**Later,** [another design](new-standbys.md) gave 99% of viewers a new standby within a second, and kept the interval of the keepalives.

## Handshakes

Browsers learn the ports of all shards, but a native client knows only the first. At 300 joins a second that shard had twice the work of the others.

| Option | Why not, or why |
|---|---|
| All shards share the first port as well | It must then do without receive offload, which trunks need, and each connection must remember its socket |
| Another shard answers from its own port | A NAT drops that |
| The load driver asks for the ports, as a browser does | It would hide the fault, and leave it for the library's users |
| **The shard refers the newcomer to another port** | It takes no keys or state, and one round trip. It is done only in a rush that falls unevenly |

Three shards were then busy for 25, 23 and 22% of their time, in one run of a dev build.

## The most that one machine carries

Each row is one run with a profile, on an idle 32-core EPYC VM that the relays shared with their load driver.

| Commit | Scenario | Shards a relay; driver's threads | Admitted | Turns in time, % | Outcome |
|---|---|---|---|---|---|
| 9d31a276 | `five-thousand` | 8 | 9,165 | 47.5 | Six guards fail. The host kept four cores from the machine |
| | | 8 | 8,364; 8,531 | 94.0; 95.4 | Every guard holds |
| af65e5be | | 10 | 9,943 | 94.9 | Every guard holds |
| 9d31a276 | `tour` with 5,000 | 5; 6; 7, and 16 | All | 86.6; 84.1; 93.8 | Void: the driver was 140 to 165 ms late, and viewers froze |
| af65e5be | | 5; 4, and 20 | All | 92.6; 89.8 | Void: 65 and 20 ms late. Nobody froze, and every guard held |

After the death in `five-thousand` the last relay's shards were 87 to 92% busy, so admission was right to refuse: all 10,000 need a viewer that is about 15% cheaper.
In `tour` the relays took 12 to 13 cores and the driver 17, which leaves the machine too little to be on time. The driver's profile is flat, with no function above 9%.

## Three trials that tipped

At af65e5be three fault trials froze a viewer, and at 1ef38424 they pass again, after fixes to the links' control. None has a large call, so the likely cause is that shorter messages of seats moved their timing.
That they pass does not show that what froze them is cured.

| Seed | Freeze, ms | What was seen |
|---|---|---|
| 6002271 | 549 | The ingest is cut off, and a base frame of 70 kB is late from the next one, which has 10 Mbit/s for three viewers and its trunks |
| 5000010209 | 594 | A viewer returns from an outage to the last of four relays, and its keyframe of 44 kB comes 420 ms after the welcome |
| 163 | 591 | A camera returns from an outage while its two relays are cut from each other. It was not traced further |
