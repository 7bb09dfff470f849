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

## Hundreds on one machine

`many-calls.toml` ran on a 32-core EPYC VM, as it is, and with 18 relays in three zones of which one is down for 8 s. Each row is one run of a dev build, and all were valid. *Before* is the code just before [the account of the whole process](a-zone-under-admitted-load.md).

| Fault | Code | Viewers of 2,000 | Longest gap, ms | Saved within 1 s | Cores that the host took |
|---|---|---|---|---|---|
| A relay | Now | 2,000 | 181 | 100% | 0.1 |
| A zone | Now | 1,896 | 236 | 98.0% | 0.3 |
| A zone | Before | 1,991 | 337 | 97.7% | 0.4 |
| A zone | Now | 2,000 | 275 | 99.2% | 0.2 |
| A zone | Before | 2,000 | 154 | 99.8% | 0.1 |

No run broke a promise. Saving followed what the host took, and not the code.

## After a zone's loss of power

`zone-power.toml` ran twice, lengthened to 50 s and on fewer but larger machines: 66 relays of three shards, 36 drivers and three members of etcd. Each had eight cores, and the relays were at 0.8 of what they admit.
The zone had etcd's leader. Both runs were valid and admitted all 12,000 viewers, but their hosts took over two cores from about one machine in five, and up to five.
In the first the zone was only killed, since the cut of power came after the calls' end. In the second it lost its unsynced writes, but for one relay.

| Captured, s from the fault | Saved within 1 s: first run | Second | Median ms until two disks held it; until saved: first run | Second |
|---|---|---|---|---|
| -8 to -2 | 97% | 98% | 357; 472 | 333; 447 |
| 0 to 2 | 13% | 7% | 626; 1,470 | 474; 2,279 |
| 2 to 4 | 50% | 0% | 719; 997 | 540; 2,824 |
| 4 to 6 | 77% | 35% | 546; 727 | 415; 1,197 |
| 6 to 12; the zone returns at 10 | 81% | 78% | 468; 661 | 437; 668 |
| 12 to 30 | 99% | 99% | 378; 509 | 358; 479 |

**So the answer is no.** The `saving` guard had 89% and 84%, and the slowest frames took 7.3 and 7.7 s. No saved frame was lost, and none was confirmed early. `scripts/saving_lag.py` makes such a table.

- **etcd is no longer the lasting limit.** On eight cores, the wait for the catalog was under 300 ms from the second row on in the first run, where it had been 420 to 940 ms for 18 s.
- **The second run had two elections.** The first took half a second. Then the only follower's disk took 1.3 s for one sync, and the leader stepped down. No relay can prevent that.
- **The tail is in reaching two disks,** at p99 in 2 s while the zone is down, and in 1 s before. The median recorder's thread was 35% busy before, 88% during the 2 s of repair and 50% after it, and round trips between machines took up to 300 ms.
  How much of that is the hosts' doing was not separated. **It was not mended.**
- **Viewers froze 107 and 39 times,** for up to 0.9 s. All but eight came in bursts among the calls of a single driver, so its machine had probably stood still. Seven of those eight were in two calls whose cameras had replaced a starved second home with one in the first's zone.
- `status` called the recordings safe 46 s after the first run. After the second, [17 takes counted as short for good](bugs/a-take-counted-as-short-for-good.md).
