# Slack for the 500 ms

**Problem.** Some freezes needed no outage of a client: trial 6000005199 (515 ms, in a full cluster), trial 6002271 (543 ms, relays of
10 Mbit/s), and `audit-still.toml` at 15 frames/s (620 ms, no fault). And `moves.toml` came within 9 ms of one.

**Method.** As for the other [near misses](near-misses.md): a scratch judge listed every gap over 250 or 300 ms, and the worst were read
packet by packet. All figures are simulated, on a 32-core Xeon VM. Nearly every cause had been explained before, and wrongly.

## Only one frame was in reserve

The viewer was meant to spread out its last two frames when the base stops, and the documents said so. But it skipped the first as soon
as the second fell due, and the test looked only at the last.

| `moves.toml` with kills, seeds 1 to 16 | Gaps over 300 ms | Over 400 | Longest |
|---|---|---|---|
| Before | 50 | 6 | 466 |
| The sender takes one slow packet for a fall, and stops its tiles | 29 to 48 | 4 to 6 | 448 to 466 |
| **Both frames are held** | 2 | 0 | 323 |

This brings no byte sooner. It shows a picture that was thrown away, so that the video slows for 170 ms more before it stands. The
[arithmetic](falling-links.md) of a fall, a death and a round trip is what it was. The second row is four variants of an attempt on that, which did
not shorten the worst case and was dropped. On eight seeds of `mobile`, turns in 150 ms were 97.65% before and 97.63% after.

## It was not the keyframe

On seed 1003 half a keyframe took 550 ms of the link, and we had blamed it. But a keyframe has the viewer's delay to arrive in. What froze
was the frame that sharpens it, which was as large and came when the delay was spent. So that is now bounded by time: 0.8 s of the base's
rate, or 425 ms of the thinnest link (`spacing::sharpening_budget`). The keyframe is still [halved](base-keyframes.md).

We measured the choices on OpenH264 as before, with a new still clip. Sizes are in seconds of the base's rate. Bytes are at equal PSNR, of the mean
squared error and then as a mean of decibels.

| Frames/s, whole keyframe | Keyframe, and what a step aims at | The largest step | Bytes |
|---|---|---|---|
| 15, 1.56 | Half, 0.62 | 0.52 | +21%, +11% |
| | Half, 0.48 | 0.51 | +30%, +14% |
| | Half, 0.32 | 0.33 | out of reach, +33% |
| | Cut by 2.5, 0.50 | 0.54 | +75%, +18% |
| 10, 2.11 | Half, 0.85 | 0.69 | +29%, +15% |
| | Half, 0.64 | 0.58 | +78%, +26% |
| | Half, 0.48 | 0.51 | out of reach, +42% |
| | 0.8, 0.64 | 0.69 | out of reach, +26% |

So one bound for keyframes too would have been dear, and so would smaller steps. The real encoder's steps stay under 0.8 s by themselves up to a
keyframe of about 2 s, and the bound changes nothing for it below that. The synthetic source fills its steps, and charges 2% and 18% for each step after
the first: 20% for two as before, 31% for the second clip, 53% for seed 1003. Beyond a keyframe of about 2.1 s that is equal quality only as a mean of
decibels. At 6 frames/s smaller steps reached it in neither sense. There the base gives up some quality to the promise.

A step and one lost packet on a long path still came to 540 ms. Two more things were wrong:

- The small frames between a keyframe and its step were skipped for being late, though they take 10 ms. They now go, and are the viewer's reserve.
- The second copy of a repair waited until nothing of the base was owed. The unsent rest of a large unit counts as owed, so it waited 300 ms.

| `audit-still.toml` at 15 frames/s | Seeds | Gaps over 400 ms | Freezes | Longest |
|---|---|---|---|---|
| Before | 1001 to 1016 | 40 | 38 | 620 |
| Bounded steps | 1001 to 1060 | 24 | 3 | 549 |
| And the small frames | 1001 to 1060 | 3 | 0 | 453 |
| The same | 2001 to 2060 | 8 | 2 | 526 |
| And the second copy | 2001 to 2060 | 6 | 0 | 456 |
| The same, on seeds never run | 3001 to 3060 | 20 | 0 | 467 |

One of those two freezes was a death just after a keyframe, with a packet lost in the reserve. Nothing was done about that, so it can recur.

## It was not the link

In 6000005199 the viewer's link had fallen, but it lost nothing. The relay's own network card did. Its bases filled their 97% of the egress for
0.8 s, and the recorder, held to the other 3%, sent 7%: it was receiving a copy, and acknowledgements cannot be recalled. Now, once every busy
shard has been swamped for a whole tick, what the recorder sent in that tick comes off their pace. On the same history up to that keyframe, and with no
other change, 235 dropped packets became none, and so did 26 gaps over 250 ms.

Trial 20000088 was new. While its camera was out, the second home queued a list of what it held five times a second, with a null for every track.
When the link came back 130 kB of them went at once, and the pacer made the bases pay for that for 700 ms. The lists now stop with the camera and omit
trailing nulls, and such a debt is at most 100 ms.

Trial 9723, which `make test` holds, then froze again. The recorder's dropped pieces are resent outside its grant, and kept the card full for
0.9 s. A relay that has sent a tenth over its limit now gives copies no room for a tick. The card then drops for 0.3 s, and the longest gap
is 293 ms. That is one trial: the resends are still not paced.

## Two homes did the same work

Every relay pulls the base from both homes. On thin egress each sent every keyframe to all of them, in the same order. `scenarios/thin.toml` provokes
this. The table is from a close relative of it, on 120 seeds.

| | Gaps over 300 ms | Freezes |
|---|---|---|
| Before | 81 | 24 |
| The second home starts from the other end. A repaired unit goes before its children. A new home does not resend what is held | 54 | 18 |
| And admission limits how many relays pull a call. Not kept | 43 | 9 |
| Instead, a relay says when it has a large unit, and the other home drops its copy | 13 | 0 |

The limit was the obvious remedy. It did little because the camera changes its second home every two seconds here, in search of one that can record,
and viewers stay on each. Last, a new keyframe replaces an old chain that is still queued for a newly pulling relay.

On 200 new seeds of `thin.toml` itself, runs with a freeze went from 7 to 1 (seed 1010, 598 ms). They also admitted 548 viewers where they had
admitted 603, with other changes in between, and we did not find out why. In those that we read, the ingest dies under a keyframe, and the one home left takes
over 300 ms to send it to five relays. On 400 more seeds, 4 froze. Serving the oldest frame first across all trunks made that 2, but one of those had no
fault: the trunks left the home's own viewer nothing for 0.8 s. It was not kept. The cause is that a home of 10 Mbit/s feeds four relays at all, and a second try at
limiting that in admission left it at 4. It was the *standbys* that went everywhere, moved for safety. With the same limit on those moves
(`Roster::can_feed_another`), none of the 400 had a gap over 380 ms. It binds where a home's egress is under 2.5 viewers' claims for each relay that carries the call.

## A check that we loosened, and restored

Trial 101322 saves nothing. Its camera's base and top level alone are 1.04 times its uplink, where the check for stalls goes by nominal rates. We excused such
cameras, 15 of 1,038 recordings in 1,500 trials. The check from outside called that looser, and rightly: 4% too little uplink should not save *none* of 531 frames.
The old check is back, and the trial fails.

## Not done

The ways of holding back tiles (`Flow::is_hurt`, `Feed::is_out_of_step`), the two ways of finding a relay alone, and `DEPUTY_CLAIMS` are as they were.
Each guards against something rare, and showing that one can go takes many thousands of trials.
