# An independent check of locks, seats and runs

**The question.** Can someone who was removed, muted, revoked or never let in get into a locked or ended call, or be heard? And does any fault put an honest viewer out?

**How.** Three or four relays ran as processes, with etcd and without a catalog. Viewers spoke the protocol over WebSockets, kept their tickets, and tried again for ever, beside a real `watch`.
`serve` ran with ffmpeg and seven Chromium pages. The scripted cases shortened a run's times with `--set`.

## What broke

Random faults found none of these. Each came from reading the code for a state that nothing ends, and then staging it.

| Steps | What happened | Now |
|---|---|---|
| Finish a visit, leave a tab open, replace the link over two minutes later, and publish again | The tab saw the new visit. Its token was good when its ticket became void, so it counted as being in the call for ever | Until it has seen a take of this run, it counts as waiting, and a replaced link refuses it |
| Knock at a locked call with a short token, and stay | Its ticket named no take, so no finish voided it. It saw the next visit, while those who had been let in needed new tokens | A knocker's ticket names the live take |
| Finish a take, and restart all relays within two minutes | Only their memory had the finish. An open tab on a replaced link had its ticket renewed until the next visit | The finish is part of the run, if the call has viewers |
| A camera's clock is an hour ahead, once | Tickets were void up to the highest take, so for an hour no later finish voided any | Finishes have a rank, which always rises |
| End such a camera's call, restart the relays, and open it | The relay guessed the last take from its own wall clock, and old tickets stayed good | An end records its take |
| Lock as the owner, at a relay that reaches the catalog and no other relay | It took the call for empty, named no seat and answered `pending: false`. Every viewer was put out | A relay that misses two possible homes names nothing and says `pending`. A home then names the seats |
| Pause one of the guide's relays, end the call, open it, and resume the relay | It read the end late, and ended the new run. This showed in memory, and not in two tries on processes | An end has a turn, and the next run ignores that turn and earlier ones |

For the last, we considered stamping each decision with the run that its relay knows. A relay that had restarted without the catalog would then have its true lock voided.
For the third, we considered voiding at once a finish whose age nobody knows. A restart of `serve` in mid-visit would then put out everyone on a replaced link.

## What is left

- Relays that restart count the two minutes anew. So the ticket of a closed page can enter a visit that begins within its own ten minutes.
- A client that keeps the ticket with which it waited for the camera can wait again with that, within its ten minutes. The player keeps only its latest.
- After some restarts, a relay whose wall clock was 11 minutes behind had no picture to give. A scripted viewer that never moved stayed dark there, and `watch` went to other relays.
- Names are not stored, so after a restart of all relays the guide sees an absent seat as *Guest* with its number.
- One page said *Connection lost* for at least 15 s after both relays of `serve` had been paused for 12 s, on a very busy machine. It kept its seat. We did not find the cause, and in over 100 more such returns it did not recur.

## What held

- Eight random sequences of 16 faults: relays killed, wiped, paused and cut off, restarts of everything with etcd down, and wall clocks wrong by 11 minutes and two days.
  Nobody who was out got a frame, no muted viewer was heard, and no honest viewer was refused, even with an expired token.
- On `serve`: a crash, a restart, killed and paused relays, reloads and a second tab kept the lock, the mute and the removal. An end outlasted a crash 0.7 s later.
- Nothing was recorded after an end.
- A second camera that uses a finished take's number gets a take of its own. The first keeps its 113 frames, and the listing names both cameras.

## The tests that had changed

Those that expected a removal to end other seats, or clocks to order an entry and a lock, changed with the design, and their replacements are as strict.
Four checks had been lost, and are back. Three known issues had been given a catalog and called cured, which left no test of them without one.
And nothing tested any longer that a camera's ticket brings no decisions once it is past its date.
