# Bytes between zones

**Problem.** Clouds charge for traffic between zones, which was estimated at 8% of a service's bill. Nothing measured it. `sim` now reports `between_zones_mbps`, and has `--archive`.

The case is the 8K hall, recorded, with ten viewers on `swing`'s links and six relays in three zones. Its levels have 5, 15 and 44 Mbit/s, and the top and the low one are recorded.
An unrecorded call of that size sends 0.6 Mbit/s between zones, since all of its viewers are at the ingest.

**The least that the promises need** is one copy of what is recorded, about 53 Mbit/s with headers. A frame must be in two zones, and on three relays.

| Seed 401 | Between zones, Mbit/s | Longest pause in saving after the ingest is wiped, ms (three seeds) | After the second home is |
|---|---|---|---|
| The third replica in a third zone, as in fd232922 and as without an archive | 122 | 510 to 560 | 460 to 550 |
| The third replica in the second home's zone, while the archive works | 69 | 760 to 780 | 490 to 770 |
| No middle level for the second home while the whole top level comes, without an archive | 106 | 520 to 540 | 460 to 550 |
| **Both** | 53 | 740 to 770 | 470 to 770 |

I had expected the first change alone to halve the bytes. The 16 Mbit/s that were left over were the middle level, which the second home was sent in case the uplink should fall.
It now starts, with its chains, when a top track stops. On an uplink that swings between 25 and 120 Mbit/s, 99.4 to 100% of frames were saved within 1 s with and without that change (three seeds each).

The camera's own uplink to its ingest crosses zones two times in three if the tiler runs in the same cloud. That is not counted here, and choosing the ingest by the tiler's zone was not tried.

**Why only with an archive.** If the zone with two replicas is lost, a frame has one. With an archive that concerns only the last few seconds, which are copied at once.
Without one it would concern whole takes, and hours cannot be copied before the next failure. So a relay goes back to three zones as soon as its uploads fail, or a silent bucket has timed out.

**What it costs.** The third replica used to be on the relay that the camera would choose next, which then had the chains already. Now the new home must be sent them, so saving pauses a quarter of a second longer at a failure.
And the loss of one zone together with one relay of another can now lose the seconds that the archive lacks. That was never promised to be survived.
