# Deletions in the stream

This design has been replaced: a stream is now deleted whole, and [its log](one-log.md) is erased. It was last in fd232922.

This design has been replaced: [streams are now deleted whole](whole-streams.md).

Input outlives its frames: in a decoder's queue, in waiting connections, in the stream's log, and at a pool's front. [Each of those brought deleted pictures back](bugs/deleted-pictures-came-back-from-other-copies.md).
A rule must drop what was filmed before a deletion, and never what was filmed after it.

| Option | Result |
|---|---|
| Drop all that has arrived when the camera hears of it | [Lost 287 later pictures](bugs/a-deleted-backlog-was-saved-again.md) of an ingest that had been offline |
| Put the date in the tombstone | Not built. It compares two machines' clocks, and a wrong one would erase footage |
| Each take drops what had arrived at its last saved frame | Missed other takes, streams and processes |
| Each stream drops what had arrived when a deleted take's last confirmed frame was held | Of 200 pictures that came half a second before the deletion, 62 and 29 stayed in two runs. No frame is made while a new connection's decoder opens, so that moment was too early |
| The same, or what has arrived when the camera hears of it, less the time between those two moments | Chosen. A camera cannot film faster than time passes. This is used only within 3 s, since timestamps may jump |

The result is a range of the stream's own times. The log keeps it in the file `deleted`, and a tiler tells its front, which tells the next tiler. Earlier releases ignore both.
A frame that has new sound beside a deleted picture is grey. The deletion of one take covers only that take's part of a stream.

A backlog's take may hear of a deletion long after the live take has saved new frames. Dating it anew then would drop later footage, so only the frames of the take that hears of it count. A first version went by all takes, until a test had the live take placed in another visit.

It costs up to 1 MB for each stream, for the moments at which its pieces arrived. Up to a second of a running picture is kept, so that viewers do not freeze.

**Still open.** A tiler that dies before it hears of the deletion tells nobody. The front could name that tiler's take, so that the next one continues it and gets its tombstone.
But the next tiler could not date the deletion, and would have to drop all that it is given again or none. In doubt, footage is kept.
For the same reason, the end of a burst that came just before the deletion stays: 1.6 s of 34 in one run on a loaded machine.
