# Losing a zone, a region or both homes, and slow relays

## The problem

One relay's failure was handled, and the failures that operators plan for were not. With twelve real relays, a cut between regions froze a third of the viewers for all its length, and a relay at a tenth of its speed stayed ready.
The simulator could show none of it, so it first got faults on a region and on both homes, cores on which work takes time, and a family of trials (seeds from 14000000000, seven kinds in turn, 0.4 s each).
A trial fails if a picture is missing for 1 s after both homes die, for 2 s after a region fails, or otherwise for 500 ms.

| Failed trials | Zone | Zone after an outage | Zone, when full | Both homes | Region | Cut | Slow |
|---|---|---|---|---|---|---|---|
| Before, of 50 each | 0 | 10 | 6 | 14 | 42 | 45 | 3 |
| The reserve, relocation, fallbacks, missing homes and self-draining, of 50 | 0 | 0 | 0 | 9 | 1 | 2 | 2 |
| Cameras dial sooner, and each relay has its own RTT, of 100. The reserve was the smaller one | 0 | 0 | 2 | 3 | 0 | 2 | 2 |
| The full reserve, and far fallbacks first in a cut, of 200 | 0 | 0 | 0 | 4 | 0 | 0 | 3 |
| Fresh seeds, of 600 | 0 | 0 | 0 | 7 | 0 | 0 | 2 |

All these were run before [the model of the link](link-model.md). The changes of one row were not measured apart, but each is aimed at its own columns.

## The design

**The reserve counts zones** (`admission/reserve.rs`), and a standby counts all the edges of another zone as one failure. Letting the survivors of a zone's loss fill to 90% instead of 63% admitted 12% more over all trials,
and would meet the `join` guard with three zones. But leases end at 70%, and 2 of 100 full clusters then froze a viewer for over 2 s. So the guard fails on a full cluster with zones, and the promise holds.

**A badly placed relay has its viewer moved** (`relocation.rs`). A standby can end up in its edge's zone by an outage, a migration or a search. Rather than mend each way, the standby itself notices, and asks the home for a better one every 3 s.
The same rule leads viewers back to their region. Without it, fallbacks would leave some in a far region after each outage of their own link.

**Viewers are told of other regions beforehand** (`fallbacks.rs`), since their addresses may all be in one. Cameras get two far candidates, which a region of eight relays or more used to crowd out.

**A relay that hears neither home says so to its viewers** (`router/reach.rs`). Relays that are cut off together hear each other, so they said that the camera was away, and viewers waited.
Using the room's flag for a partition was wrong: four tests then let a viewer stay who had come in beyond a cut after a lock. It has a flag of its own.
Dialling near and far relays in turn was not enough either. The near ones answer first, and on a thin link each answer ended the far dials, so one viewer waited 4.2 s. Once two relays say that they are cut off, the far ones go first.

**When both relays fall silent, clients do not wait.** A viewer took that for its own outage for 800 ms, and now does for 270 ms, unless its link is thin. Dialling early there too, as in the table's last row, delayed a far viewer's return from its own outage by 60 ms, into a freeze. A camera dialled its dead homes first, and found a new one after 780 ms at an RTT of 57 ms.

**A slow relay drains by itself** (`lag.rs`). It goes by how long packets wait, which needs no timer and stays true when its viewers have gone. Its load would not: an idle relay under a quota looks well.
It makes way only for two prompt relays with room, so a cluster that is slow as a whole goes on. Having the camera also demote an ingest whose feedback is often late (a700acdd) made no clear difference to these trials,
and swapped homes again and again on an uplink of 0.28 Mbit/s. There the longest freeze was 1,237 ms on average over 40 seeds, and 916 ms once it was removed and silent homes were no longer dialled last on thin uplinks. Before all this work it was 677 ms, with a standard error of over 100.

## Real relays

Twelve relays of one shard in three zones or regions, with etcd and TLS, on eight threads shared with the driver. Dev builds, at several steps of the work.

| Case | Viewers | Longest gap before, ms | Now, by run |
|---|---|---|---|
| A zone dies under a tour | 900 | 622 | 127; 127 |
| A zone dies under 80 calls | 640 | 127 | 178 |
| Both homes of a tour die | 900 | 1,617 (void) | 143; 155 |
| A region dies | 1,140 | 2,200 | 1,330; 1,194 |
| A region's relays are cut off for 10 s | 1,140 | 10,200 | 1,097 (void); 864 |
| The ingest runs a tenth of the time | 1,140 | 127; it stayed ready, with cameras and standbys | 127; not ready, and with nobody |

## Ten thousand trials

At 3a9c8411, 25 of the 10,000 from seed 14001400000 froze a viewer for longer than their kind allows: 13 after both homes failed, and three each after a zone, a region, a cut and a slow relay. An earlier sweep had shown that a standby which was moved off an exposed relay
could land in its edge's zone (seed 14001400450), which is mended.

At 13364c3e, 18 of those 25 still failed. They and five more from other seeds had four causes.

| Cause | Trials | Cure |
|---|---|---|
| A relay that had only begun to get the call could not see the chain of the frame that a viewer held, and sent it all again: up to five seconds of the base | 15 | All that is older than that frame is counted on, as for tiles |
| The ingest changed under a crowd. Its successor gave the same room away again, to 65 viewers where about 40 fit | 2 | For 400 ms a new ingest admits as warily as a second home does |
| Viewers who had waited 250 ms at a small home shut its trunks out altogether. The other relays' viewers then came there too | 4 | Trunks and viewers take turns |
| A relay under a CPU quota sent one ordinary burst in 100 ms, which is 200 kbit/s | 2 | Bursts are sized for the stalls, and the relay is left after about one second, not two |

The cures were added one at a time, and each of the first three mended all its trials. With an ingest that runs 8 ms in 100, the larger bursts alone took freezes from 12 of 300 runs to 1, and with the quicker leaving 1 of 900 froze.
Those bursts can overflow a viewer's buffer of 60 ms. A wrong guess was that the first group's far cameras noticed too late: none needed that.

On the 10,000 fresh seeds from 14003000000, one trial fails (14003008717). One viewer, 130 ms away with 1% of loss, waits 2.3 s after its region is cut off. That was not traced.

## On an idle machine

Twelve real relays and the driver share eight threads of an EPYC VM, in a build without a profile. The old release was run once.

| Case | Viewers | Longest gap at 06bdbae, ms | At a098b930, by run |
|---|---|---|---|
| One relay of a tour dies | 900 | | 127; 127; 127 |
| A zone dies under a tour | 900 | 2,124 | 127; 143; 127 |
| A zone dies under 80 calls | 636; 633; 611 of 640 | | 143 (void); 127; 184 |
| Both homes of a tour die | 900 | 1,592 | 143; 143; 143 |
| A region dies | 1,140 | 2,143 | 1,182; 1,257; 1,319 |
| A region's relays are cut off for 10 s | 1,140 | | 1,079; 1,097; 1,104 |
| The ingest runs a tenth of the time | 1,140 | | 127 each; not ready, and with nobody |
| etcd loses its quorum, and a relay dies | 1,140 | | 127 each |
| etcd is wiped, and a relay dies for good | 1,140 | | 127 each |

In the last case the driver read nothing back, and counted every saved frame as lost. Reads are meant to fail until each relay has reported to a rebuild or has been given up, and these runs did not give the dead one up. One more run did, with `catalog remove-relay`, and read every saved frame back.
Why up to 29 viewers of the 80 calls were not admitted was not traced. The likely cause is that threads which share cores seem slow.

## Two costs of knowing other relays

**Cameras that began together went abroad.** A camera dials two more candidates every 40 ms, and so reached the far ones whenever its own were slow for a moment. Of 60 cameras at 36 real relays, 1, 6 and 15 kept a home in another region.
Far candidates are now first tried after 2 s, or 10 s while near relays only put the camera off, unless its region lacks two relays with room. In three runs none went abroad. The driver was late in five of the six.

**A dead fallback took every other dial.** A viewer that returned from a long outage tried the only living relay once in 520 ms, and had a picture after 578 ms (trial 5000010209).
After twelve dials a fallback now waits its turn like any other address, and that viewer takes 344 ms. The 10,000 trials above were run before both changes.

## What remains

- Far or thin links, above all with a fixed camera's large keyframes, take over a second after both homes die.
- A viewer can still freeze in the second or two before a slow relay is left.
- No room is kept for another region's viewers. A camera stays in the far region until its next take. A newcomer in a region that is cut off is told to wait for the camera.
- Browsers learn the fallbacks and probe them in turn. That has not been tried across regions.
