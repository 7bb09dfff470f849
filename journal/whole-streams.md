# Streams are deleted whole

Input outlives its frames: in a decoder's queue, in waiting connections, in the stream's log and at a pool's front. A deletion must reach all of those.
[Ranges of the stream's time](deletions-in-the-stream.md) were meant to do that while the camera went on recording. They left four wrong answers:

- A pipe's backlog came back after a deletion: 12 s of pictures in two runs of two.
- A tiler that died before it heard of a deletion told nobody, so the next one recorded the deleted pictures again.
- `seconds` counted twice what a new tiler repeated: 32 for a stream of 24 s.
- A call that was ended while its stream moved between tilers gave two recordings.

All four have one cause. A take knew only the takes before it in its own process, and nothing in the catalog named the stream.

| Option | Result |
|---|---|
| Mend the ranges | Rejected. A writer that is offline cannot know which of its times the deletion had, so every range is a guess. It took 260 lines and a field in five formats |
| Put a date in the tombstone | Rejected, as before. It compares two machines' clocks |
| Name the stream where it is accepted, and delete it whole | Chosen. It costs three optional fields in a manifest, and an end before a deletion |

Placing a take now looks for any take with the same stream. That one rule gives it its recording, and its tombstone if that recording is deleted.
Takes of earlier releases have no stream, and keep the rules that go by the takes that they name.

## What follows from it

**A running recording is not deleted,** since that would end its stream. The API waits two minutes for a silent camera. The command refuses only while a holder hears the camera, and looks
again for 4 s, since a relay takes 1.5 s to find a camera gone. So a recording can be deleted just after a crash, as before.

**The cost** is that a camera which films on behind a broken uplink loses all that it has filmed until it hears of the deletion. The ranges kept most of that. The publisher says how many frames went.

**An expiry is no deletion of the stream.** Nobody has asked for the unsaved frames to go, and they may be hours younger than those that expired. So renewals stay for expiries, and went only for deletions.
With them went the keyframes on every track, and the erasures in the queue of voices.

**`--take` deletes one take.** A camera that comes back and is still filming it goes on with the next number. Ending the stream there would have erased the backlogs of takes that nobody had named.

**A take that joins a recording has its call surveyed once more.** Its first survey may have been read before a deletion, and its record written after the deleter's own survey. It would then have been confirmed until somebody listed it.

## Wrong guesses

- That a take's first stream time could wait for the next manifest. A [trial](spool-trials.md) killed a take after one frame, which was then counted beside its repeat. The time is now sent and synced at once.
- That the first frame's time would do. A take goes on through reconnections, and each connection has times of its own, so a later move was counted twice again. A manifest now has the take's last leap too.
- That `seconds` could count every frame on a disk. After a gap, unconfirmed frames may lack their chains, and no read returns those. Only frames from a take's start or from a confirmed one are counted.

**Left as it is.** The API deletes a take that the catalog has not placed yet by itself, and not its stream. The catalog may still put that take into another recording than the listing foresaw, which would then be deleted with it.
The API's two minutes leave such takes only during a rebuild.
