# Joining in a rush

## The problem

A join took three handshakes and four round trips: one relay to ask, and then the edge and the standby. Each was a question to a home, and each refusal cost a handshake too.
The aims were 1,000 joins a second for each core, no relay on the path of all of them, and refusals at once.

## The design

**A newcomer keeps its first connection.** The home prefers the relay at which it entered, as the edge if that is nearly as light as the lightest, and otherwise as the standby.
The viewer then sends its ticket on the same connection. A tour's join takes two handshakes and three round trips.

**The ingest assigns by the block** (`router/blocks.rs`, `admission/stock.rs`). A relay at which newcomers come fast asks for half a second's worth ahead of time, and admits them by itself.
It asks a few times a second at any rate. Blocks are only a cache, so a small call, a guide and a cluster that is nearly full all go to the home as before.

- A block is given only while as much room is left again. Otherwise one relay's unused blocks would have another's newcomers refused.
- The relay numbers those seats itself, and a large call's lock waits 280 ms for them before it names its seats. Had the home numbered them, a lock would name unused seats,
  and a relay that was cut off could give those away after the lock.
- A call with `max_viewers` counts the seats of blocks as taken.

**A newcomer says so in its first connection ID.** Its handshake waits behind all others. A full relay that has no time for it answers with QUIC's `CONNECTION_REFUSED`, which needs no key exchange.
A browser cannot mark its packets, and is refused after a handshake.

| Not built | Why |
|---|---|
| Every relay admits from its own table of loads | Loads are 300 ms old and a flash takes the room in a second, so all would give the same room away. A standby's lease also needs one ledger that sees both relays |
| Resumption, or another type of key | The key exchange and the signature were 9% of a shard's profile under churn, and a newcomer has nothing to resume |

## Results

An idle 32-core EPYC VM, builds without a profile, three runs of each that alternated. The new one is cd2ae945, with the limit for one address doubled. The changes were measured together.

| | 06bdbae | cd2ae945 |
|---|---|---|
| One relay, 300 viewers who each stay a second: cores | 0.48, 0.60, 0.58 | 0.37, 0.39, 0.46 |
| The same viewers, staying | 0.24, 0.24, 0.26 | 0.20, 0.25, 0.26 |
| So joins a second for each core, without a standby | 1,250, 820, 940 | 1,730, 2,140, 1,530 |
| `rush.toml`, 5,000 a second on twelve shards: first picture at p99, less three round trips, ms | 345, 426, 383 | 373, 242, 244 |
| Cores of the shards, in its second second | 8.4, 8.4, 8.4 | 7.3, 6.6, 6.9 |

**06bdbae is far faster than the 220 a second that had been quoted,** which was probably of cores that were also serving. A standby's handshake adds 0.3 to 0.5 ms,
so a whole join is at about 1,000 a second for each core (estimated).

| A flash in 2 s | Admitted | Wait for a refusal: median, p99 |
|---|---|---|
| 20,000 on three shards, on that machine | 1,942; 2,345; 2,319 (void) | 1.1, 3.0 s; 1.9, 3.7 s; 2.5, 4.7 s |
| 8,000 on two shards, a dev build on eight cores | 956 | 88, 274 ms |
| 2,500 on three simulated cores of a quarter of the speed, at 3a9c8411 | 687 | 0.4, 1.7 s |

Nobody froze. In the first row a Retry replaced the newcomer's connection ID, so that the crowd then passed for admitted viewers. The new ID now keeps the mark. That row was not run again.

## What failed

- **Forgetting an assignment after 1.5 s in a rush too.** It seemed safe once admitted viewers went first. With an overloaded driver, 3,983 got in where 2,300 fit (void), so they count for 10 s again.
- **A quarter of each long tick for handshakes, in place of 1 ms.** It was meant to find standbys sooner. After a failure those handshakes took the last of the core:
  18 of 24 simulated overloads failed, five with over 1,000 freezes. Without it 6 failed, with at most five.
- A shorter join starts feeds inside a camera's first large frames. With eight viewers on one thin link, 15 of 80 seeds then froze, where 3 had. Joining together later in a call froze in 48 and 52 of 80, so the fault is in how feeds start.

## Refusing at once, and only those beyond the room

Handshakes take a second or two to fill the room, and nobody was refused until then. Those for whom there was no time got no answer at all, for as long as the rush lasted.
Now a relay that has been behind for 500 ms keeps about as many newcomers waiting as it has CPU for, and refuses the rest without a handshake. After 2 s it refuses all that it has no time for (`crates/proto/src/backlog.rs`).

The waits are of 2,500 who come in 2 s to three simulated cores of a quarter of the speed, on one to four seeds. The last column is of trials 15000000004, -5 and -14, whose crowds come faster.

| Whom a relay that is behind refuses | Wait for a refusal: median, longest | Admitted |
|---|---|---|
| Nobody, until it is full | 0.94 s, 2.5 s | 749; 788; 808 |
| Each packet that is 1 s old | 1.4 s, 3.3 s | Not compared |
| All, once it has been behind for 1 s | 0.2 s, 1.5 s | 557; not run; not run |
| The newest packets, while more wait than there is room for (7c3fc57d) | 0.2 s, 1.0 s | 399; 374; 413 |
| **The same share, chosen by address** | 0.2 s, 2.0 s | 660; 706; 645 |

Old packets are mostly of clients who have gone, so refusing those used the time up. A waiting newcomer sends about 15 first packets a second, and one refusal sends it away. So refusing any share of packets
sent nearly all away, and left half of the room empty. The last row has a longer tail, which is of those who still had a chance. It also has [the new estimate of a core's speed](cpu-overload.md#learning-from-the-rush-itself),
which changed those three counts by under 6%. Newcomers that share one address and port, as a load driver's do, are kept or refused together.
