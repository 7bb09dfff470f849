# A full cluster, one failure after another

**Problem.** The [check from outside](outside-check.md#the-fifth-round) lost 162 saved frames in a full cluster, to two failures
10.1 s apart, and saw saving pause for 3 to 13 s. We had guessed that admission left too little room, and kept more. That refused
viewers while there was room, and helped only partly. Figures are from `sim`.

## There was room, and the recorder did not get it

Printing each relay's accounts once a second showed bases of 150 Mbit/s on a relay of 450, a rescue asking for 265, and a grant
of 18. The recorder has its own thread and could not make way for a keyframe, so it was given the lulls only while no shard had
been behind in the last 250 ms. On a full relay that flag was up 80 to 100% of the time.

| Option | |
|---|---|
| Keep room in admission | The previous attempt. The room was there already |
| A fixed share, which bases never get | Safe for bases only while they claim under two thirds of the rest. After a takeover that leaves nothing |
| Send copies through the shards | Puts disk reads and bulk streams on the threads that must never wait |
| **Lend the rate, and recall it** | Chosen |

Each shard's pacer now counts the recorder's part as a steady flow, which stops while its queue is over 14 ms. Only bases make it that
deep, since tiles stop at 12. The shard says so in one atomic word, and the recorder slows within a few milliseconds. So copies rank below
every base and above every tile, and the guesses about bursts are gone. In the same second of the same run, the recorder sent 192 Mbit/s.

## Who waits: a rescue, or new frames

The camera has since [been made to help](recording-camera.md), which changed these rules and closed the loss below.

With room for only one, saved frames with a single copy go first. But the old rule did so always, for 15 s. Now a rescue has a deadline.

| The rescue | Goes |
|---|---|
| Can still end 4 s after the loss was noticed | After new frames |
| Cannot, but might within 15 s | First. Saving pauses until it ends |
| Could not end by then even at 1.5 times the rate, as with a take of hours | After new frames. Stopping them would keep no promise |

Our first version gave the deadline a floor of 1.5 s. A rescue with little left then never looked pressing, and waited for ever behind the camera's
backlog. Four of the first 48 new trials lost frames that way.

Our second drew the last line at 10 s, since that is when the next failure may come. But it may as well come at 13. In trial 5000010209 a rescue
was judged hopeless, and got nothing for 12 s behind a backlog that never cleared. It now goes first, and the trial
**still loses 126 frames** where the judge had counted 228. Two relays are left, and 362 Mbit would have to cross a link of 31 Mbit/s in the 11.7 s between one wipe's end and
the next; 261 did. No copying between relays can pass it. A camera that kept its saved frames and sent them again might, for a take as short as this.

The middle row is what remains of the pause: up to 15 s (13 in `audit-full-8k.toml`, where it was 7 with the line at 10 s), at a second loss that comes before third copies have been
restored. Restoring them at the cost of all tiles would avoid it, and would blur a busy cluster for seconds after every first loss.

## What third copies cost

They had been falling behind without saying so: by 10 s after a minute, in the example scenario of [measuring.md](../docs/dev/measuring.md),
which has 20 recorded calls on four relays of 2 Gbit/s. Keeping up takes egress from tiles. Turns sharp in time, with the kill, seeds 1 and 2:

| | Seed 1 | Seed 2 |
|---|---|---|
| Before | 77.3% | 87.7% |
| Third copies at up to twice the take's rate, ahead of trunks | 64.3% | 78.0% |
| At up to 1.2 times, behind trunks and ahead of viewers' tiles | 73.1% | 82.3% |
| **The same, and no new edge for fewer than eight viewers** | 76.6% | 88.3% |

The last change was found by reading the same accounts. A relay over half full passed on even a call of five, and each new edge pulled 93 Mbit/s:
those pulls came to a sixth of the egress. On three new seeds the result was 80.1, 89.5 and 76.3%, against 79.4, 93.3 and 75.1% before. So third
copies now keep up for about nothing. Without the kill, seeds 1 and 2 went from 80.0 and 90.5% to 83.1 and 98.6%. What a kill still costs there is that
cameras never go back to a relay that has returned, so one ingest is left with more pulls than it can send at the top level. Letting newcomers sit on an ingest that is full only of trunks gained nothing more.

An edge that pulls a recorded call could write it to its disk too, which would make many third copies free. That is not built.

## A relay that came back made things worse

The accounts also showed one survivor at 79% and the other at 43%. Three faults had the same root: nothing looked at the cluster as a whole.

| Fault | Now |
|---|---|
| A relay that returned was empty, so it took newcomers while the others still carried its old viewers. Three relays held 144% of one's egress, where 126% is the limit | Newcomers are refused once all relays together are full |
| While it was away, the other two became each other's standbys, and stayed so. Their next failure put everybody on one relay | The ingest moves standbys off a relay that one failure would fill beyond 70%. The new one answers before the old one is closed |
| An overfull relay shed viewers only to one with room for newcomers, and after a failure none has | It sheds them to any that is under 63% |

With three kills 11 s apart, the fullest relay had been committed to 100% of its egress. It is now 71%.

Tiles to other relays make way for bases, so these rules count only what cannot (`Load::firm`). Counting them too refused a third of the example
scenario's viewers, whose bases take 3% of its egress.

## Why no trial had seen it

The random trials had recordings on short egress, and full clusters, but never both, and never a second failure in a full one. Seeds from
6000000000 now draw that. Besides the deadline's floor, they found an overfull ingest that put its own viewers before the base to another edge,
whose viewers then froze for 715 ms.

The last that they found, in 2 of 1,200, was a crowd that waits for its camera. It was admitted in the moment before the first keyframe, when a still
picture's claim looks like any other's, and filled three relays to 100% of their egress. Until that keyframe a viewer now counts for four bases,
and one who does not fit waits for it. That alone still let in 288 of the 429, because both homes gave out the same room. The second now gives an eighth.
