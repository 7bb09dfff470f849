# Runs of a call, and the room in the catalog

**The problem.** A call's name is used again and again. A relay whose clocks had stood still brought an old lock into a later call. Relays without a folder lost the lock when they restarted with the camera.
And a tab with an expired, revoked token showed the next visit.

**Decided.** The catalog is one more party to the briefings: what it holds is merged whenever it answers, and what it lacks is written by compare-and-swap. A call's first picture comes in the same millisecond with the catalog out of reach as without one.
A call in which nothing is decided has no key, and costs three reads a minute.

## What identifies a run

| Option | Why not, or why |
|---|---|
| A counter that the catalog gives out | The start of a call would wait for the catalog |
| A number that the first relay takes from its wall clock | A relay that restarts beyond a cut would begin a later run, and void a live lock |
| **How the last run ended:** all decisions before this one are void, and so are the tickets of takes up to that one | A relay that knows nothing claims nothing |

## Who says that a run is over

A date in the record would let one relay with a wrong clock unlock every call. So a relay ends a run only when it has itself seen the call's marker unchanged for ten minutes.
The price is that a cluster which was switched off or asleep keeps a lock for ten minutes after it starts. Everyone sees that lock, and can knock.

If a call's own relays lose the catalog for ten minutes while another has it, the run is ended wrongly. A relay whose take is still live 2 s after hearing so keeps its decisions, under a later number.
It must wait those 2 s, since a relay that has stood still also believes at first that its take is live.

An unlock was to wait for the catalog. We dropped that: it makes admission wait, and a lost unlock only leaves the call locked.

## Tickets and dates

The design had a relay ask the catalog before it refuses a ticket for its date. The live take says the same without it: a ticket of that take is of this run. That mended a relay two days ahead.
We guessed that it would also mend one that is behind, but its newcomer had waited for the camera, and had no take. A ticket is now also good for ten minutes after its token has expired, since its bearer could have had one that was.

Ten idle minutes alone would let an open tab into a visit that begins 150 s after the last. So a finished take voids its tickets after two minutes, which leaves time for an ingest to begin the next take.

Opening an ended call stayed pending for good on real processes, and in no simulated test: those gave the order to a relay that was no home. The last take had never been finished, so the relay waited for its frames.
