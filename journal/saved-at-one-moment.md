# Saved means held by two at one moment

## The trial that lost 16 frames

On 8a60bcb, `panorelay chaos --replay 50004771 --out DIR` counted 16 saved frames as lost. Its history (`cameras/0.json.gz`: `synced`, `saved`, `read_back`) says:

| Time, s | |
|---|---|
| up to 8.604 | Relay 0 has synced frames 240 to 255 of take 1, with their chains |
| 9.241 to 9.445 | Relay 1 syncs them. Both now hold all 16 |
| 9.520 | Relay 0 is wiped |
| 9.571 | The camera, 55 ms away, hears from relay 1, and calls frames 240 to 259 saved |
| 12.6 | The camera dies |
| 14.538 | Relay 1 is wiped. On 4 Mbit/s of egress, a 20 Mbit/s take had reached a third relay only from frame 256 on |

So both holders failed, 5 s apart, after both held the frames. Frames 0 to 239 were lost in the same way and were excused. The 16 differ only in that the
first wipe fell while the acknowledgement was on its way, and no protocol can close that gap: the last message is always in flight for a while.

`saved_lost` now counts such a wipe as a holder's failure, if it came at most 500 ms before the save and both holders held the frame at that moment.
To keep that from hiding anything, `saved_early` became stricter: two relays must have held the frame at one moment, and a wipe ends holding.

## What the stricter rule found

We expected it to change nothing. It failed 7 of the first 60 trials from 4000000000, and 50004771 too. In 4000000022:

| Time, s | |
|---|---|
| 1.96 | Relay 0 syncs frames 0 to 6, tells the camera, and sends copies |
| 2.73 | Relay 0 is wiped. Nobody is told |
| 2.97 | Relay 1 syncs the copies |
| 3.04 | The camera adds the two acknowledgements: saved |

These frames never had two copies, so one further failure could have lost them. The old judge remembered a sync for ever, and could not see it.

| Option | |
|---|---|
| Let an acknowledgement expire sooner than 2 s | Narrows the gap and never closes it |
| Each recorder reports what it holds *and* has heard its peer hold | No further RTT. But saving then needs the two recorders to reach each other, and the camera must know which life of the peer was heard |
| **Once both have acknowledged, the camera asks both for a sign of life on the same connections** | One RTT more before a frame counts. A connection ends with its process, so both disks were there when it asked |

The last is Raft's read-index check. The question is a number, and the answer rides on the report that a recorder sends anyway (`uploader/confirm.rs`).
With it, those 60 trials and 300 others from four families pass. `a_holder_that_was_wiped_before_the_other_synced_is_not_counted` scripts the case.
