# Where the time goes

This is the main job at the largest size that we could run: [one call of 100,000](an-event-of-100000.md) that joins at 5,000 a second, turns at once, loses a home and then its ingest's zone, and runs for a minute more.
Its viewers are light, with synthetic pictures at a hundredth of the usual bitrate. [Where a turn's time goes](where-a-turns-time-goes.md) has the stages of one turn on real pictures.
*Before* means [the former run](where-the-time-went-before-deferral.md), which was on other machines.

**The run is void.** The machines' hosts took cores away from the load drivers, which were 130 ms late at p99. So, unless they say *all*, the tables have only the 46,249 *prompt* viewers, whose 86 drivers were at most 10 ms late.
The relays carried all 100,000. That shows where time goes, and proves no promise.

**A second run, on slower machines and with today's constants for deferral, [collapsed before any fault](a-prompt-home.md#the-second-run-collapsed).** It has no phases to time, so this page takes the first apart. Neither alone says what a call of this size will do.

## The question for many machines

When a zone dies under 100,000 viewers, do [the homes now stay prompt](a-prompt-home.md), and does the camera keep them?

**The camera kept them.** At both deaths it replaced only the home that had died. At the zone's, the homes were late for about a second, and no packet waited for 100 ms.
**Viewers were little better off.** Most had a new standby in half the time, but the last was no sooner, and as large a share froze. Those who fared worst were on slow machines.

| | Before | This run |
|---|---|---|
| Changes of homes at the zone's death, of which two are needed | 4 | 2 |
| Freezes of over 500 ms, of all viewers in the whole run | 12,312 | 13,243 |
| Who froze at the zone's death, of all viewers | Not counted | 1,334, of whom 927 had one of three drivers that were over 1.5 s late |
| The same, of prompt viewers | 168 of 67,755, for up to 0.8 s | 137 of 46,249, for up to 1.1 s |
| Their new standbys: the median, p99 and the last, in s | 1.7; 2.9; 4.4 | 0.76; 2.3; **4.3** |
| The same, of all viewers | Not counted | 0.83; 3.3; never, for some of a driver that stood still for seconds |
| A join at p99, ms | 763 | **2,058** |
| Turns in time, %: all; prompt | 85.0; 88.1 | 84.3; 90.1 |

All viewers were admitted. No saved frame was lost, or called saved early.

## The run

`scenarios/cluster/event.toml` with `relays = 270`, `threads = 2` and seed 2001 ran once by `scripts/machines.py`, on a plain release build of 08e87991, with a standby every 2 ms as is now the default. Homes deferred by their [first constants](a-prompt-home.md#the-first-seconds-of-a-rush), which slowed the first joins.
`scripts/phases.py DIR --late-ms 10` made the figures. The camera's changes were read from the relays' logs.

Each relay had a virtual machine of four cores, and all 186 drivers but the first one of three. Their speeds differ by up to a factor of two. Their network is a tunnel in software with one thread on each, which delays the first packets between two machines.
A round trip between two relays' machines took 30 ms, where it had taken 7 to 12. The relay that died at 32 s was the second home, since the camera had swapped its homes in the first second.

## The phases, beside their limits

Times are milliseconds from the phase's start. A relay has finished when the last of its viewers has. The *long tail* is the time from 90% of the relays to the last.

| Phase | Limit | Half of the relays | 90% | The last | Long tail | Drivers: half, 90%, last |
|---|---|---|---|---|---|---|
| All join | 20,140 | 20,356 | 20,480 | 20,911 | 431 | 20,452; 20,726; 20,911 |
| The storm's turns are sharp, for 95% of each machine's viewers | 454 | 574 | 617 | Never | | 588; 609; 622 |
| A home dies: the longest gap between pictures | 67 | 147 | 202 | 406 | 204 | 216; 303; 406 |
| Its viewers have two relays again | 244 | 913 | 1,228 | 2,649 | 1,421 | 1,037; 1,291; 2,649 |
| A zone dies: the longest gap | 126 | 295 | 458 | 1,093 | 635 | 625; 1,028; 1,093 |
| Its viewers have two relays again | 244 | 1,605 | 2,173 | 4,276 | 2,103 | 3,395; 3,746; 4,276 |

Of the storm's turns 0.1% were not sharp within 2 s, which counts as never. By all their viewers, half of the relays had finished the storm at 748 ms.

**How the limits were counted.** The longest round trip is 59 ms, a frame lasts 67 ms, and a link carries about 0.35 Mbit/s.

- *Joins:* the last viewer asks at 20 s. It needs one round trip for the handshake, one for its request and the answer, and 20 ms for a keyframe of the base.
- *The storm:* the last head stops 454 ms after the first, and a relay that foresaw every turn would be done then. One that foresaw none would need about 225 ms more.
- *A home's death* need cost no frame, since the base comes by two paths. *A zone's* costs its viewers a frame in which to notice, and a round trip to their standbys.
- *Two relays again:* a frame to notice, and three round trips to ask, shake hands and be welcomed. The 67,000 handshakes take 0.19 s of the 358 surviving shards, at 1 ms each, and can run meanwhile.
- *CPU:* with all viewers watching, the relays took 133 cores for 9.9 million packets a second. The kernel's part of that is 45, which is the least while each packet passes a socket. The tunnels took 127 more.

## Single requests

| Milliseconds | Limit, at the median round trip | Typical (median) | Slowest 1% (p99) | Before |
|---|---|---|---|---|
| **A join** | 98 | **511** | **2,058** | 492; 763 |
| Until it is admitted | | 187 | 1,736 | 177; 360 |
| The same, for those who came in the first 2 s | | 588 | 3,037 | |
| The same, for those who came from 10 to 12 s | | 177 | 314 | |
| From then to its first unit | | 241 | 434 | 255; 377 |
| From then to its first picture | | 53 | 239 | 51; 227 |
| **A turn outside the storm** | 0 | **0** | **Never** | 0; never |
| If it was not sharp at once, as 11% were: until its last unit came | | 296 | 1,863 | 330; 1,867 |
| From then until that was shown | | 29 | 123 | 28; 119 |
| **A turn of the storm** | 0 to 225 | **90** | **479** | 97; 576 |
| If it was not sharp at once, as 78% were: until its last unit came | | 93 | 457 | 102; 547 |
| From then until that was shown | | 27 | 76 | 27; 69 |
| The longest gap at the zone's death | 106 | 119 | 368 | 150; 386 |
| Two relays again after it | 184 | 764 | 2,326 | 1,681; 2,896 |

After the zone's death 88% of those who needed a new standby had it within a second. From 8 s after that death, 94.6% of turns were in time.

## How long packets waited at the homes

These are the homes' own counts, for both of their shards. A camera leaves an ingest whose answer is 30 ms late while the other home's is on time, or later if answers have lately been late.

| Home | Seconds | Packets | Over 10 ms, % | Over 30 ms, % | Over 50 ms, % | Over 100 ms, % |
|---|---|---|---|---|---|---|
| The first ingest, which the camera made its second home at 0.6 s | 0 to 6 | 91,639 | 14.5 | 6.7 | 4.0 | 2.4 |
| | 6 to 31 | 441,509 | 0.2 | 0 | 0 | 0 |
| The ingest from then on | 0 to 6 | 129,274 | 6.7 | 1.3 | 0.4 | 0 |
| | 6 to 41 | 790,512 | 0.5 | 0.01 | 0 | 0 |
| The second home that was new at 32 s | 32 to 35 | 77,284 | 13.1 | 0.3 | 0 | 0 |
| The same, as the ingest from the zone's death | 42 to 43 | 36,115 | 22.5 | 6.9 | 0.9 | 0 |
| | 43 to 102 | 1,787,525 | 0.2 | 0 | 0 | 0 |
| The second home that was new then | 42 to 45 | 98,648 | 19.6 | 9.7 | 4.1 | 0 |
| | 45 to 102 | 1,588,744 | 0.01 | 0 | 0 | 0 |

The last two homes' sockets dropped nothing. The new second home took over its share of the dead zone's viewers while 178 relays dialled it. In its worst second 41% of the packets for the shard with the camera waited for over 30 ms, and two thirds of its viewers left for other relays.

## What the machines did, up to the 90%

These are the median machine's shares of its cores, in percent, from the kernel's counters for each second. *Sending* is the program's own time in the kernel. *Other* is what remains: mostly interrupts and the kernel's network stack.

| Phase | Computing | Sending | The tunnel | Other | Stolen by the host | Idle | Disk busy | Threads waiting for a core | Mbit/s out |
|---|---|---|---|---|---|---|---|---|---|
| Relays: joins | 6 | 3 | 8 | 16 | 3 | 64 | 0 | 0.05 | 61 |
| The storm | 8 | 4 | 12 | 22 | 4 | 50 | 0 | 0.10 | 118 |
| A home's death | 8 | 4 | 12 | 25 | 2 | 49 | 0 | 0.10 | 118 |
| The zone's, until two relays again | 13 | 7 | 15 | 24 | 2 | 39 | 0 | 0.28 | 150 |
| Drivers: joins | 7 | 4 | 12 | 21 | 3 | 53 | 0 | 0.13 | 84 |
| The zone's death | 13 | 8 | 18 | 23 | 5 | 33 | 0 | 0.35 | 149 |

**So the machines mostly waited,** and the table of requests shows for what. A join takes as long as twelve round trips, where two would do. A late turn waits for its units, and then for half a frame.
Only the homes were busy: in the first 6 s of the joins, and for a second or two after each death.

## Why the last were last

| Who | Why | Measured |
|---|---|---|
| The last three relays at the joins, the storm and the first death's gap | A slower machine | Their hosts took 1.0 to 2.5 of their four cores, and the median relay's 0.15. The 17 relays that lost over a core had 82% of their turns in time between the events, and the others 93% |
| Those who froze at the zone's death | A slower machine | 121 of the 137 were at the 11 relays of 179 that then lost over a core, and 113 at two of those |
| The last to have a new standby | A slower machine | Of the 476 who waited for over 2 s, 424 were at those 11. At the others, p99 was 1.7 s and the last 2.9 |
| The slowest joins | Waiting for others | They came in the first 4 s, when all 270 relays dialled the homes at once and those were [fully busy](a-prompt-home.md#the-first-seconds-of-a-rush) |
| The late drivers | A slower machine | The 42 under 5 ms late lost 0.04 of a core to their hosts, and the 24 that were over 100 ms late 0.43 |

## What stands in the way

1. **A slow machine keeps its viewers.** A relay makes way only when packets wait long for seconds on end. Two that lost half of their cores had as many viewers after the zone's death as the median relay.
2. **A home's thread also serves viewers,** and sends every relay that links with it the base until that has found its parent. [Deferral](a-prompt-home.md#what-is-left) covers neither.
3. **A rush begins before the call is known to be large,** so nothing paces its first dials and requests. On slow machines that can still collapse the call.
4. **A join takes five times its limit** on these thin links, at any size. Half of it lies between the admission and the first unit.
5. **These machines cannot give a valid run.** That needs hosts that leave a driver its cores.
