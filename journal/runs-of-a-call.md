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

## A restart between two visits

A closed page with an expired token saw the next visit if all relays had restarted in the gap. Three things were only in a relay's memory: a finish that no viewer was there for, how long ago any finish was,
and that its two minutes had passed, since nothing ran in an empty call to write that down.

| Option | Why not, or why |
|---|---|
| Void at once a finish whose age nobody knows | A restart of `serve` between two takes of one visit would put out everyone on a replaced link |
| Compare the takes' numbers, which are the cameras' wall clocks | Nothing says when the first take ended by that clock, and the next camera may be another |
| Date the finish, and let every relay judge by the date | One relay whose wall clock is ahead would end every run at a finish, with no restart at all |
| **Store every finish with its date. A relay that saw it times the gap itself, and stays to save the end of the run. Any other uses the date, once another take begins** | Wall clocks count only where nothing else is left |

An empty call now has an empty router for two minutes after its take, and costs two writes for each finish. The second of those marks the run as active, so a lock lasts for twelve minutes after a finish.

## What stays a limit

- *A lock from a relay whose clocks stood still.* To the others, such a relay is the same as one that was cut off for a moment while they and the camera restarted without their folders. Its lock is then the true one, so it must be believed.
  Only the catalog can tell the two apart, and it would need a key for every name ever used to do so for longer than its day.
- *A call that is open after everything that knew its lock has gone.* Only waiting for the catalog would prevent it, and live calls never do.
- *A removal that a cut delays.* The camera's side would have to stop the picture whenever it misses a relay.
