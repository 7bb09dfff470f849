# Random trials: from one failure in ten to a few in 10,000

Four rounds of sweeping seeds and mending what they showed. Most remedies were a mechanism of their own, and that is how failover,
loss recovery and egress grew too large to own. **Those mechanisms are superseded** by [a pool of candidates](viewer-failover.md),
[one urgency](one-urgency.md) and [one bucket](one-bucket-one-queue.md); the method stands. [The promises at their limits](limits-of-the-promises.md) has the trials that still fail.

## The first thousand seeds

**Problem.** The scenario files hold the faults that we thought of. `panorelay chaos` draws the rest; what it draws is in
[docs/dev/testing.md](../docs/dev/testing.md). The draw has only ever been widened, and no limit was moved to pass a seed.

A system that does nothing breaks no promise, so trials also fail on stalls. The first run with those checks found two
bugs that no violation showed, both from a relay that its peers cannot reach and its clients can: it swallowed joins,
and it stayed a holder of a recording that could then never be saved. One check was itself wrong: a viewer was given
three relays to enter by, and a trial could kill all three. Viewers now get six, and the check is unchanged.

| | Seeds that fail |
|---|---|
| First run, before crowded clusters and stalls were drawn | 19 of 200 |
| With those | 21 of 200 |
| After a round of fixes to failover and pacing | 25 of 1,200 |
| After the changes below (commit 491f126, `panorelay chaos --from 20000 --seeds 1000`) | 10 of 1,000 |

[From one failed trial in 200 to three in 10,000](#from-one-failed-trial-in-200-to-three-in-10000) goes on from there to 10,000 clean seeds. Those ten were all freezes: eight in crowded
clusters, and two after a viewer's own outage during which a relay failed. Most last 530 to 720 ms, and one 3.8 s. At one
in a hundred, any change to core can turn one of the 200 seeds of `make test` red without being its cause. Such a seed is
still a real freeze.

### Clusters with room for little but the bases

The first 200 trials refused nobody, so the fourth promise was never tried. One trial in ten now has about as much egress
as its bases need, and those soon gave half of all failures. We guessed that the simulated network card's 50 ms of
queue was too short for a keyframe. Counting what each relay sent, by kind, showed otherwise: relays were over their
limit for seconds on end, sending tiles and recorders' notes while the card dropped the base.

| Change | Failures among the 300 or so crowded seeds below 3,000 |
|---|---|
| Before | 32 |
| Sockets' own byte counts, the recorder's too, are charged to the limit, and the shards' paces add up to it | 24 |
| A shard whose bases queue borrows from the others; trunks claim room for keyframes; a claim carries one in 450 ms | 16 |

The first of those changes also cut that time from 750 to 520 ms. Two more followed from single seeds. A camera that
restarted was turned away by a full relay on which its own viewers were waiting. And a rush of viewers was admitted on
the size of the first keyframe alone, which was 10 KB where the usual one was 17.

Two ideas lost.

- **Taking the first keyframe for 40% larger** cured the same seeds, but refused 24 viewers on overload while there was
  room. Assuming a usual keyframe of ten frames' worth until three have been seen refuses none (six seeds).
- **Playing the last buffered frames slowly when the base runs dry** turned 25 failures in 1,200 into 21, and took
  mobile from 96.7% to 96.4%. It hides a gap without shortening it.

What remains has one root: every viewer of a call needs the base's keyframe at the same moment. On still footage at 15
frames/s that is 1.4 s of the base's rate, and a full relay takes about as long to send it as the promise allows. A base
without keyframes (gradual refresh) would end that; it needs measuring on a real encoder first.

### Rare freezes need many viewers

A tenth of fleet had 2 freezes among 19,000 viewers, with no fault near. The judge stored only a sample, so it now also
stores whoever was wronged. In both, the link had fallen to 3 Mbit/s on a keyframe of the base; the viewer asked its
standby, which began at the old rate and overflowed the shared link for 400 ms. Links that fall to 3 Mbit/s every few
seconds gave 3 freezes in 400 viewers, and none on three seeds once a busy edge was no longer doubted.

## From one failed trial in 200 to three in 10,000

**Problem.** On commit 1ac2b3b, 49 of 9,840 random trials failed, 45 of them by a freeze. We had blamed the
size of the base's keyframe. [Halving it](base-keyframes.md) helped, but replaying the seeds packet by packet showed that most
had other causes, a few seeds to each.

**Method.** Sweep 10,000 to 24,000 seeds, trace the failures, mend their causes, sweep again. No limit was moved. All figures are
simulated. Each row has several changes, so none of them has a figure of its own.

| Changes | Failures in the next sweep |
|---|---|
| None | 49 of 10,000 |
| A relay's status heartbeats say whether it is live, dry, queued or alone, and echo the viewer's last report. Rejoining is quick. Egress serves the earliest deadline first | 25 of 10,000 |
| A viewer that is about to freeze is rescued before all else. No tiles go to one unheard for 120 ms. A connection idles for 30 s, not 10, before it ends | 15 of 10,000, **but 25 on new seeds** |
| Halved keyframes. The standby offers what it has. After a stall, a frame is shown early | 19 of 20,000 |
| Repairs get a head start. A relay's claim on its link counts the frame that completes a halved keyframe | 12 of 20,000 |
| Both old paths are kept until a new one has answered. The base is never trickled past the estimator | 6 of 20,000, and 11 of 24,000 |
| Commits ae8bd2a and 681902b | 0 of the first 10,080; **8 of 25,230 new ones** |

**What the causes had in common.** A viewer could not tell a dead relay from a busy one, a starved one or its own bad link, and each
needs another answer: leave, wait, ask the standby, or send less. Silence looks the same in all four.
Having the relay say which it is, and echo the viewer's report to show that the way up works, replaced the guess.

**Bugs found on the way.** The first three showed only on new seeds.

- What a relay held of an old take was credited to the camera's new one.
- A viewer was handed over to a standby whose state was stale.
- A recorder's stream could collapse, as nothing bounded what it had unconfirmed.
- The estimate for a second trunk, or for a relay that had been paused, grew to gigabits, as nothing came back to correct it.
  Its growth is now capped, and there is a budget for what is sent blind.

**What failed.**

- Repeating the base blindly, oldest frame first.
- Dialling another relay every 65 ms.
- A reserve share of 0.45 in admission.
- A longer pause of tiles for viewers that have just moved.
- Reserving twice a recording's rate in admission. It would refuse viewers in clusters that have room.

**What the last row does not show.**

- Three of the changes also changed what the trials exercise. Their outages no longer outlast a connection, so a story with one of 32 s
  covers that. Their cameras halve keyframes, as ours does. They never drew regions or moves to even out load.
- Seeds that were debugged against say little: the honest rate is that of the new ones, about 3 in 10,000, all freezes.
- Two seeds failed in other ways on earlier commits, and had no fix of their own. In 116516 two holders failed 7.5 s apart with less egress than the
  recording needs, and a frame was lost. In 101322 the camera's uplink was below its rate, and saving stalled.

[Finding rare freezes by their near misses](#finding-rare-freezes-by-their-near-misses) goes on from here.

## Finding rare freezes by their near misses

**Problem.** About 3 in 10,000 random trials [still froze a viewer](#from-one-failed-trial-in-200-to-three-in-10000), and one real run of
`audit-full.toml` had a freeze that nobody could explain. A sweep costs a core-second a seed, so each new failure took an hour of a
core to find, and a fix could not be told from luck.

**Method.** Two changes to a scratch build, neither of which is kept, since the trials must stay as they are.

- The judge listed every gap over 330 ms that it would have counted at 500. There are ten to a hundred of those for each failure, with the same causes.
- Trials were redrawn to be all of one kind, with more far and lossy viewers: every viewer has an outage, or every camera, or the busiest relay goes
  deaf, or egress is scarce.

Each cause was then read from a trace of the packets. All figures are simulated, on a 32-core Xeon VM.

| Kind | Trials | Gaps over 330 ms | Trials that failed |
|---|---|---|---|
| Viewers' outages, 50 in each | 1,000 | 40, then 24 | 4, then 3 |
| Cameras' outages and restarts, 5 in each | 1,000 | 26, then 10 | 3, then 1 |
| The busiest relay stops hearing viewers | 500 | 78, then 12 | 1, then 0 |
| Egress for little more than the bases | 2,000, then 2,500 | 23, then 13 | 4, then 0 |
| `audit-full.toml`, seeds 1 to 30 | 30 | 87, then 0 | 1, then 0 |

The first two rows were measured after their own fixes only. The last two also gained from other work on egress and on moves. For the last,
the first cause below alone took it from 87 to 22.

### Causes

| What went wrong | Seen in | What changed |
|---|---|---|
| Two shards were both behind with keyframes, and split the egress by all that they wanted, tiles and standbys included. One sent tiles to another relay while the other's 49 viewers shared 57 Mbit/s | `audit-full.toml`, seed 13: at 47.52 s, where the real run had 47.53 | They split it by their bases |
| Shards took a new pace up to a tick apart, so the paces added up to a quarter more than the limit. The recorder counted less than it sent. The network card dropped bases | Scarce egress | A pace holds at once. The recorder is given less by what it has exceeded |
| The camera was late, so the viewer asked its standby. When the camera came back both relays sent the keyframe, and a thin link lost half of each | 6002305, 5002516 | A heartbeat says that its relay's upstream is late. The viewer polls the standby first, and does not turn to one that is |
| Tiles went to a viewer whose picture had stopped, ahead of the base that it waited for | 6002305 | None go |
| One packet that an outage had held was taken for the link's rate. The keyframe then went two packets to a round trip | 5010520 | One long gap is no sample. Two in a row are |
| A third relay was dialled and asked for media while the edge's keyframe was on its way | 5002516, 5000001728 | Any base ends being stranded, and any packet ends being silent |
| An edge that could not hear the viewer went on sending and repaired nothing, and so looked healthy | Deaf relay | A stall counts from the last frame that could be decoded |
| The same edge kept a newcomer's silence timer from running out, with the byte that sets its clock | Deaf relay | That byte stops, and so does a new edge's grace once it has delivered |
| After a failover the second half of a halved keyframe was sent again from its start | Scarce egress | The viewer names its gaps too |
| A relay pulled for 1.5 s on its link to the dead forerunner of one that had restarted | Scarce egress | The link goes when the relay links anew |
| After 30 s a viewer dialled only every 2 s | Long outages | It keeps dialling often for ten minutes |
| It then reached a relay that was cut off, and waited for that to find out | 5000000141 | A relay that has no base after 100 ms is stranded |

**Two failures were not the system's.** In 6003098 the simulator gave a restarted camera only the addresses that were listed when the old one
died, and its single one was dead. It now has those of the first camera. In 101322 the camera films a still scene with a keyframe of the top level every 8
frames. That makes 26.6 Mbit/s of a nominal 8, on an uplink of 21. The check for stalls goes by the nominal rate, and took that for room. It is unchanged, and the seed still fails.

### A family for what the trials never drew

Seeds from 5,000,000,000 on have regions, tours that are evened out, whole keyframes, or outages of 28 to 34 s. Of the first 400, 17 failed.
Most were the slow dialling above, or the family's own fault. It was narrowed three times, each time to what was promised already:

- A region has two relays, and a cluster with regions loses only one for good. Newcomers dial in their own region alone.
- Long outages are on paths of up to 75 ms. A new connection takes three round trips before its keyframe begins.
- No relay fails within a second of such an outage's end, when the viewer has no standby yet.

### Results, and what is left

On commit ae40c1c, with seeds that had never been run:

| `panorelay chaos` | Failed | Why |
|---|---|---|
| `--from 8000000 --seeds 6000` | 8002235 | A viewer 143 ms away lost its link while joining, and left 647 ms after that came back, without a first picture |
| `--from 5000002000 --seeds 2000` | 5000002125 | After a long outage, a whole keyframe took 280 ms of the link, and lost two packets |

Seeds 5000001341 and 5000001728 failed like the second. One in 6,000 is too few to show that the rate has fallen from 3 in 10,000. The near misses do show it.

### Three more, from the first 10,080

With all of that, and the changes for [falling links](failover.md#when-a-link-falls-as-its-viewer-changes-relay), three of the first 10,080 seeds froze again, by 1 to 40 ms.

| Seed | Cause | Now |
|---|---|---|
| 7048, 8789 | A link that came back delivered the packets that it had held, from a relay that was gone. The viewer took that for a recovery, and closed two handshakes 70 ms before they opened | It keeps them for a second, unused |
| 9723 | In a full relay's queue, viewers on fast links took nearly every turn until their keyframe was done. A thin link stood idle for a third of the time | A viewer moves up by the time that a keyframe takes on its link |

Our first guess for the first two was that the first dial went to a dead relay. Dialling twice as often moved 7048 under the limit and left 8789 as it was.
It is kept, since that case is real too. The cause showed only in the packets.

### Wrong guesses, and what was not done

- We expected regions and evening out to break something. Neither did.
- Weighing a shard that is behind by its bases alone cost it its lead over shards that are not. Those that are behind now keep their sum, and divide it.
- An edge could stop the base when it hears nothing, so that a deaf one looks dead. But a stall of 150 ms on the way up would then freeze a healthy viewer.
- A starved edge cannot tell the viewer that the camera is to blame: it learns too late that it is cut off. Only the standby can say so in time.
- With a few megabits of egress, a home's keyframes to five relays take most of 500 ms (6002271). Admission does not limit how many relays pull a call.
  That seed passes or fails with the timing of each commit, and fails on 4df6382. Both homes also serve those relays in the same order, and each other.

## Slack for the 500 ms

**Problem.** Some freezes needed no outage of a client: trial 6000005199 (515 ms, in a full cluster), trial 6002271 (543 ms, relays of
10 Mbit/s), and `audit-still.toml` at 15 frames/s (620 ms, no fault). And `moves.toml` came within 9 ms of one.

**Method.** As for the other [near misses](#finding-rare-freezes-by-their-near-misses): a scratch judge listed every gap over 250 or 300 ms, and the worst were read
packet by packet. All figures are simulated, on a 32-core Xeon VM. Nearly every cause had been explained before, and wrongly.

### Only one frame was in reserve

The viewer was meant to spread out its last two frames when the base stops, and the documents said so. But it skipped the first as soon
as the second fell due, and the test looked only at the last.

| `moves.toml` with kills, seeds 1 to 16 | Gaps over 300 ms | Over 400 | Longest |
|---|---|---|---|
| Before | 50 | 6 | 466 |
| The sender takes one slow packet for a fall, and stops its tiles | 29 to 48 | 4 to 6 | 448 to 466 |
| **Both frames are held** | 2 | 0 | 323 |

This brings no byte sooner. It shows a picture that was thrown away, so that the video slows for 170 ms more before it stands. The
[arithmetic](failover.md#when-a-link-falls-as-its-viewer-changes-relay) of a fall, a death and a round trip is what it was. The second row is four variants of an attempt on that, which did
not shorten the worst case and was dropped. On eight seeds of `mobile`, turns in 150 ms were 97.65% before and 97.63% after.

### It was not the link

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

### Two homes did the same work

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
(`LoadTable::can_feed_another`), none of the 400 had a gap over 380 ms. It binds where a home's egress is under 2.5 viewers' claims for each relay that carries the call.

### A check that we loosened, and restored

Trial 101322 saves nothing. Its camera's base and top level alone are 1.04 times its uplink, where the check for stalls goes by nominal rates. We excused such
cameras, 15 of 1,038 recordings in 1,500 trials. The check from outside called that looser, and rightly: 4% too little uplink should not save *none* of 531 frames.
The old check is back, and the trial fails.

### Not done

The ways of holding back tiles (`Flow::is_hurt`, `Feed::is_out_of_step`), the two ways of finding a relay alone, and the second home's reservations are as they were.
Each guards against something rare, and showing that one can go takes many thousands of trials.

## Three simpler designs, on 20,000 new trials

[The pool of candidates](viewer-failover.md), [one urgency](one-urgency.md) and [one bucket with one queue](one-bucket-one-queue.md) were to stay only if
no worse than what they replaced. Each one's own comparison, of about 2,000 trials, had too few gaps to decide. So commit 3834615, which has none of them,
met c38eaf7, which has all three, on `panorelay chaos --gaps --from FIRST --seeds N`:

| Family | First seed | Trials | Failures before | After | Gaps over 300 ms before | After |
|---|---|---|---|---|---|---|
| Plain | 88000000 | 15,000 | 3 | 2 | 58 | 58 |
| Losses of replicas | 4088000000 | 800 | 1 | 1 | 3 | 6 |
| Regions, tours and long outages | 5088000000 | 800 | 0 | 2 | 8 | 7 |
| Full clusters | 6088000000 | 200 | 1 | 0 | 6 | 2 |
| Rough links and thin uplinks | 7088000000 | 1,600 | 7 | 2 | 53 | 30 |
| No loss, and short delays | 8088000000 | 1,400 | 0 | 0 | 7 | 5 |
| An archive | 9088000000 | 200 | 0 | 0 | 0 | 0 |
| **All** | | 20,000 | **12** | **7** | **135** | **108** |

They stay. This compares them together, and with the changes to the planner and to congestion control of the same commits, so it does not say
what each is worth alone. One of the new failures, 5088000085, lost two saved frames, and has been mended.
[The promises at their limits](limits-of-the-promises.md) has the others.

## After the review's fixes

The same new seeds, from 141000000 in each family and in the proportions of the review, on caaae12 and on 99f86b1a. The later fixes to drains, member lists and lost disks were not in that build.

| | Trials | Failed | Saved frames lost |
|---|---|---|---|
| caaae12 | 20,000 | 7: six with freezes, and one with a pause in saving | None |
| 99f86b1a | 20,000, and 960 of the family that reads while relays fail | 4, all with freezes: 141001300, 141007023, 141008420 and 5141000528 | None |

So few cannot tell the two apart. The first of those seeds fails on both, and none of the four has been traced.
The review's six scenarios of freezes ran in `sim` on seeds 770001 to 770300, on 4a825d47. Five had no freeze. That of viewers on an office's shared link had freezes on two seeds, of up to 680 ms, where caaae12 had them on 19 of 300 others.
