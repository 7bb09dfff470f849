# Five stewards, and a watch for the rest

## The problem

An idle relay made 12 requests of etcd a second, so 1,000 would make 12,000. Each also listed every active room twice a second, and read each that had changed, so the load grew as relays times calls.

| An idle relay's requests | A second, before | Now |
|---|---|---|
| Its heartbeat, and its lease in the member list | 1.3 | The same |
| The calls' changes | 4 | A watch, and a read every 15 s |
| The rooms | 4 | Stewards only |
| The events: keeper, copier and outbox | About 5 | Stewards and holders. The rest look every 30 s, and at a new epoch |
| The roster | 0.3 | When it changes |

## Options

| Option | Verdict |
|---|---|
| Poll less often | A revocation must hold everywhere within a second |
| One combined poll for each relay | Four a second are still too many |
| One relay in each zone polls for the others | It needs a new protocol and its own failover, to do what etcd's watch does |
| A watch alone | A relay that is cut off cannot tell silence from no news, and must ask its peers within half a second |
| **A watch, with a pulse that one node writes five times a second** | Chosen |

Only the last was built. Whoever misses the pulse for half a second polls as before, so every failure falls back to the old behaviour. A member that lags would send old pulses, which shows against the revisions of the node's own heartbeats.
The watch brings the calls' records themselves, so a change costs no read. The embedded store has no watch, and is polled.

Stewards are the first five running relays, taken from each zone in turn. Everyone derives them from the roster, so they need no election, and two nodes that disagree only repeat a chore.

## What it gave

Three runs of each, in turn, on an idle 32-core EPYC VM, with 90 relays, three members of etcd, and dev builds.

| Idle | 605af8db | Now |
|---|---|---|
| Requests a second | 1,366 to 1,379 | 236 in each run |
| Cores of etcd | 1.98 to 2.25 | 0.59 to 0.71 |

That was four seconds after the start. Left for half a minute, 120 relays made 230 requests a second, or 1.9 each. The stewards' share is fixed, so 1,000 should make about 1,600. That is calculated.
The watch and the stewards were not measured apart. Relays that are starting, or are so short of CPU that they miss the pulse, make more: 5 a second each, for 120 that had just been started on two busy cores.

## Saving, when a zone fails and returns

Nine relays recorded 20 calls on three busy cores, and a fault lasted 19 s. Each row is one run, with the settings of `deploy/etcd.env` but for the last.

| Fault | Slowest frame at the fault | From 5 s after it, through the return |
|---|---|---|
| A zone with the leader is killed | 1.6 s | 525 ms |
| It is cut off | 1.3 s | 429 ms |
| A zone with a follower is cut off | 0.9 s | 450 ms |
| The leader alone is cut off | 0.9 s | 414 ms |
| A follower alone is cut off | 0.9 s | 385 ms |
| The same, with the defaults of etcd 3.4 | 0.8 s | **1.9 s** |

So a member's return pauses saving where etcd lacks pre-vote, since that member then forces an election. The one pause of 2.5 s that had been seen was with an etcd that lacked it too. No relay can prevent that.

**At scale this is not shown.** With 900 calls on the 90 relays, the machine was saturated before the fault, and all six runs were void. [The run of 3,000 calls](many-calls.md#why-saving-was-late) has not been repeated.
