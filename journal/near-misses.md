# Finding rare freezes by their near misses

**Problem.** About 3 in 10,000 [random trials](random-trials.md) [still froze a viewer](last-freezes.md), and one real run of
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

## Causes

| What went wrong | Seen in | What changed |
|---|---|---|
| Two shards were both behind with keyframes, and split the egress by all that they wanted, tiles and standbys included. One sent tiles to another relay while the other's 49 viewers shared 57 Mbit/s | `audit-full.toml`, seed 13: at 47.52 s, where the real run had 47.53 | They split it by their bases |
| Shards took a new pace up to a tick apart, so the paces added up to a quarter more than the limit. The recorder counted less than it sent. The network card dropped bases | Scarce egress | A pace holds at once. The recorder is given less by what it has exceeded |
| The camera was late, so the viewer asked its standby. When the camera came back both relays sent the keyframe, and a thin link lost half of each | 6002305, 5002516 | A sign says that its relay is *starved*. The viewer polls the standby first, and does not turn to one that is |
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

## A family for what the trials never drew

Seeds from 5,000,000,000 on have regions, tours that are evened out, whole keyframes, or outages of 28 to 34 s. Of the first 400, 17 failed.
Most were the slow dialling above, or the family's own fault. It was narrowed three times, each time to what was promised already:

- A region has two relays, and a cluster with regions loses only one for good. Newcomers knock in their own region alone.
- Long outages are on paths of up to 75 ms. A new connection takes three round trips before its keyframe begins.
- No relay fails within a second of such an outage's end, when the viewer has no standby yet.

## Results, and what is left

On commit ae40c1c, with seeds that had never been run:

| `panorelay chaos` | Failed | Why |
|---|---|---|
| `--from 8000000 --seeds 6000` | 8002235 | A viewer 143 ms away lost its link while joining, and left 647 ms after that came back, without a first picture |
| `--from 5000002000 --seeds 2000` | 5000002125 | After a long outage, a whole keyframe took 280 ms of the link, and lost two packets |

Seeds 5000001341 and 5000001728 failed like the second. One in 6,000 is too few to show that the rate has fallen from 3 in 10,000. The near misses do show it.

## Three more, from the first 10,080

With all of that, and the changes for [falling links](falling-links.md), three of the first 10,080 seeds froze again, by 1 to 40 ms.

| Seed | Cause | Now |
|---|---|---|
| 7048, 8789 | A link that came back delivered the packets that it had held, from a relay that was gone. The viewer took that for a recovery, and closed two handshakes 70 ms before they opened | It keeps them for a second, unused |
| 9723 | In a full relay's queue, viewers on fast links took nearly every turn until their keyframe was done. A thin link stood idle for a third of the time | A viewer moves up by the time that a keyframe takes on its link |

Our first guess for the first two was that the first dial went to a dead relay. Dialling twice as often moved 7048 under the limit and left 8789 as it was.
It is kept, since that case is real too. The cause showed only in the packets.

## Wrong guesses, and what was not done

- We expected regions and evening out to break something. Neither did.
- Weighing a shard that is behind by its bases alone cost it its lead over shards that are not. Those that are behind now keep their sum, and divide it.
- An edge could stop the base when it hears nothing, so that a deaf one looks dead. But a stall of 150 ms on the way up would then freeze a healthy viewer.
- A starved edge cannot tell the viewer that the camera is to blame: it learns too late that it is cut off. Only the standby can say so in time.
- With a few megabits of egress, a home's keyframes to five relays take most of 500 ms (6002271). Admission does not limit how many relays pull a call.
  That seed passes or fails with the timing of each commit, and fails on 4df6382. Both homes also serve those relays in the same order, and each other.
