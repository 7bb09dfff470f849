# Three thousand recorded calls

## The question for many machines

One machine of 32 cores carries 500 light recorded calls and their load driver, with about half of its time. It cannot show whether 3,000 start within 10 s on one catalog,
nor whether they and the catalog outlast a zone's loss of power, since a killed process keeps its unsynced writes. A call takes 2% of a core in relays, 1.6% in the driver,
and about 2% more in the tunnels between machines. With a zone's reserve, that is 60 relays and 24 drivers of four cores, and three members of etcd.

That was too few by three times. So the question is asked again of 180 relays and 56 drivers, which gives each relay the load that 60 carried well.

## What a light call costs

`many-calls.toml` ran three times on an idle 32-core EPYC VM, at cd2ae945. All 2,000 viewers were admitted, every guard held through the death of a relay, and every saved frame was read back.
Each call and its four viewers took 1.2% of a core in shards, 0.7% in recorders and 0.1% for disks and the catalog.

**That fixed cost was not removed.** No function has a tenth of it. Each second a call's recorders and camera exchange about 140 messages and 120 for the third replica, its links carry 26 loads, and each frame is about 13 packets in or out.

| Option | Outcome |
|---|---|
| One round of confirmation for the syncs of both homes | Built. It halves the rounds at busy recorders, each of seven messages (calculated; not timed) |
| A round every 200 ms for every near camera | Two tests of how soon frames are saved failed |
| Loads as datagrams | Not built. About 6% (estimated), and two losses in a row would make a relay seem dead |
| One connection for all the calls of two shards | Not built. Among 150 relays two shards seldom share two calls, so only a benchmark on one machine would gain |

## On many machines

`scenarios/cluster/zone-power.toml` and smaller forms of it: 15 frames and 20 reports a second, dev builds, relays of two shards on four cores, and TLS. One zone's relays and its member of etcd
lost power, with their unsynced writes, and were started again after 10 s. Each row is one run. Such machines differ in speed by up to a factor of two, and their tunnels took more CPU than the relays.

| Calls | Relays | Viewers admitted | Join p99, less 3 RTT | Longest freeze | Saved within 1 s | Saved early, or lost |
|---|---|---|---|---|---|---|
| 3,000 (void) | 60 | 7,767 of 12,000 | 5.2 s | **25 s** | 5% | None; one read found no relay, and that take was whole when read again |
| 900 | 60 | All | 599 ms | 70 ms at the fault | 99.2% | None |
| 3,000 | 180 | All | 641 ms | 455 ms | **98.0%,** in the worst cohort | None |

So 3,000 calls and the catalog outlast a zone's loss of power. The `saving` guard asks for 99%; [see below](#why-saving-was-late).
Three minutes after the last run, `status` still said that recordings were not known to be safe. Its reason was not kept. After the other two it called them safe.

**The first run collapsed, and did not recover before its end.** Its machines were 90% busy before the fault, over a third of that in tunnels that ran ahead of the relays. A relay keeps a reserve only for its own work.
After the fault cameras changed their homes over 10,000 times in ten seconds, each time at the price of handshakes and chains.

## Why status stayed unclean

With processes on one machine, `status` was clean 3 to 34 s after the end, even with each relay's load and quotas as among 180. So that is a question for many machines too:
what keeps 3,000 takes from being safe, and which frames are saved late? It was put to the 120 relays of [the event](an-event-of-100000.md), with release builds and etcd on four cores.

That run was valid. All 12,000 viewers were admitted, the longest freeze was 274 ms, and every saved frame was read back. `saved_early` could not be judged: one driver took three minutes to read everything, and by then 15 relays had been stopped. Each driver now reads its own cameras' takes.

| Seconds after the calls ended | 11 | 32 | 60 | 131 |
|---|---|---|---|---|
| Takes with frames that lack a third copy | 439 | 278 | 130 | 42 |

In the records that we looked at, one to six frames were short, all from the moment at which the zone returned. A third copy goes to a zone that has none. So the first relay of that zone to run again was the place for every take of the cluster, until others followed.
It had to report them within its quota of four a second. `status` was therefore right to say that it did not know. That is inferred from the records and the rate; the relay's disk was not kept.

**A zone now gets third copies only while it has at least half as many relays running as the largest.** Frames that lack a second zone still go to any. No relay then gets more than twice its share.
A larger quota would have hidden the symptom, and left a returning relay with 3,000 takes at once. The fix has a test, and has not run on many machines.

## Why saving was late

In this run only 61% of frames were saved within a second. Two disks held them about as soon as before, and the wait was for the catalog.

| Median, ms | Before the fault | The 2 s after it | The 18 s from then to the end |
|---|---|---|---|
| From capture to two disks | 285 | 330 to 420 | 340 to 570 |
| From there to `saved` | 150 | 1,200 to 1,600 | 420 to 940 |

The zone had etcd's leader. The other members then went from 0.85 to 1.8 cores, and their machines to three of their four, tunnels included. On a store in memory, such an outage raises the catalog's writes by 1.2 to 2.6 times, and the zone's return by eight times for two seconds.
Every relay also lists all active rooms about three times a minute, and relays that started together do so together. **This was not mended,** and whether more cores for etcd are enough has not been tried.
