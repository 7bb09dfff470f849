# Turns: forecasts, prefetching and the focus's level

**Problem.** Late turns had not become fewer since [the planner](planner.md) was written. The stories that `panorelay check --viewer` tells showed
four kinds of waste: chains into tiles that a fast turn only passed, an idle link before a turn, a base sent 230 ms ahead while the focus was late,
and a focus raised to a level whose chains the link could not carry.

**Method.** All figures are simulated, and are percent of turns late unless they say otherwise. Scenarios were cut to one call of 60 to 200 viewers.
To lower the noise, a clock started at every 5 degrees of movement and not every 30. A tenth of one figure is noise.
Constants were judged in four two-level designs of 20 to 44 runs for each scenario, in which all of them vary at once.
That gives each one's effect to 1 to 4% of the late turns, for about the price of trying each once. Tuning used seeds 1 to 3.

## A learned forecast

A perceptron of 4,729 weights (`plan/gaze/`) gives the view's movement, its spread and the chance that it is slow, at five moments.
`scripts/train_gaze.py` trains it in two minutes, on 30 of the 60 people that Nasrabadi et al. recorded, on videos that no scenario uses, and on made-up turns.
It replaces a velocity that died away, and the rules for braking. They were last in 04dc713a.

| Error of yaw 275 ms ahead, median and 90th percentile | Coasting, without the rules for braking | Learned |
|---|---|---|
| The other 30 people, on other videos | 4.4, 15.4 | 3.7, 12.7 |
| Made-up turns; drags; flings | 22, 67; 18, 47; 15, 37 | 4, 29; 10, 31; 3, 21 |

| This change alone | Before | After |
|---|---|---|
| `snap` | 1.9 | 0.6 |
| `hands`: headsets, drags, flings | 1.4, 1.0, 0.9 | 0.7, 0.3, 0.6 |
| The turns of `storm` | 10.1 | 8.8 |
| `swing` | 2.3 | 2.3 |
| The other 30 people alone: 12x6 tiles; `far` | 6.6; 14.3 | 6.8; 13.7 |

**It wins aimed turns, and nothing measurable on recorded heads,** whose late turns are the link's. The made-up turns include the curves that `snap` and `hands` use,
at random sizes and durations, so those rows flatter it. No recorded mouse or finger was at hand. Its spreads work best halved, and a horizon of 350 ms beats 500.

## The crowd and the pointer

The old rule waited for four turns in a row to brake at one place. Now every fast turn adds its learned end from its first moments, weighted by precision,
and Rayleigh's test says whether the ends agree. A viewer who has yet to move fetches the target's chains, by the share of the audience that is turning.

| The turns of `storm`, with 67 viewers on a shard | |
|---|---|
| Each viewer's learned forecast alone | 8.8 |
| A turn toward the target is expected to stop there | 7.5 |
| And resting viewers fetch it | 6.1 |
| Eleven storms in 45 s, without and with a guide who points for 800 ms before each (`pointer_ms`) | 7.7, 3.5 |

Believing the crowd sooner, or ranking its chains before the present view, gained nothing. A small call gains nothing, since each shard sees only its own viewers.
What a pointer costs that nobody follows was not measured: it is at most one focus's reference frames, behind the viewer's own focus.

## Keyframes in idle moments, and the focus's level

An idle link carries the keyframes that are likeliest to be needed before they are replaced. On a walk they last a second, and this gains nothing measurable for 3% more egress.
With long-lived keyframes, a fixed camera went from 4.2 to 3.2 for 16% more egress. Adding the next level up, and further bursts for them, gave 2.2 for 25% more.
The further bursts were left out: on phones they saved 7% of late turns and raised the stall by a quarter.

Long-lived keyframes also halved a still scene's measured bitrates, so the focus rose to a level whose chains did not fit. Going by the bitrates that the camera declares
took the fixed camera from 2.2 to 1.2, and phones from 35 to 25. An earlier entry dropped that idea because real cameras have no nominal rates. They do declare a ladder,
and on real footage it changed viewport PSNR by 0.01 dB. Tiles still rise above the focus's level by their measured bitrates.

## Smaller changes

| Kept | Late turns | Cost |
|---|---|---|
| On a roomy link the base goes 40 ms before its deadline; 60 ms was chosen | `mobile` -14%, others -3% | At 40 ms the stall of `mobile` doubles, to 19 ms a minute |
| Only tiles that are nearly sure to be looked at are entered together | -6% | |
| 80 ms of offset for each halving of worth, not 60 | -4% | Bare +7% |
| The focus falls back a level on fewer links | Storms -26% | |
| Tiles that a fall has likely lost are presumed lost, as the base is | `mobile` -13% | |
| The focus's level counts the tiles really looked at, if they are more | 12x6 -6% | |
| A higher level that is being sent stands in for the focus's, on unsteady links too | +2% | Flicker -10% |
| Spare levels fill 80% of a link, not 70, and tiles are sent from a chance of 4% | None | Egress +4%. It gives back the 1 to 3 points of `quality` that the narrower forecast cost |

A first rule for *roomy* asked only for 2.6 times the base. Far viewers on 3.5 times then froze at a lossy relay, in 2 runs of 400, so the room must grow with the RTT.
One run in 200 froze again once lost tiles were resent sooner. A far viewer's base now leads the tiles by an RTT, up to 160 ms: at 140 ms their stall was a sixth less.
Keeping a plan for 250 ms broke `sacrifice`, since a view came to rest under a plan made for a turn. Slowing down now ends a plan.

| Dropped | Late turns |
|---|---|
| Half the room for bytes that are far from due, so that a fall meets a shorter queue | +7%, and flicker +32%. The buffer is the better insurance |
| Parity whenever a turning view's units are urgent | +8% |
| 12 ms of margin on each deadline | +5% |
| A warmer low level, or a warm middle level | None |
| A tile that leaves the focus loses its urgency; a fast turn waits for a near keyframe | None |
| A rise waits longer if its keyframes are large | None |

## CPU

Booking now stops once a burst is full, a slow head keeps its plan between frames, and tiles far beyond the viewport's edges are not weighed. None of that cost turns.
It did not make the feed cheaper either: it about pays for the network, the choice of keyframes and the further tiles. In one simulated `swing`, in the development build,
choosing what to send had about 1,800 samples of a profile before and 1,950 after. The network is a twentieth of that. Sending the next frame without booking anew was not built.

## What is left

[Real processes on fresh seeds](earlier-versions.md#release-03-by-real-processes) gained less than these runs promised: `snap` had 1.0 to 2.5% late and the turns of `storm` 5.8 to 9.0%. The seeds that were hard
for 06bdbae were the hard ones again. They were not simulated, so how much is the seed and how much the processes is not known. The stall of `mobile` doubled.

Three quarters of the late turns on `swing` follow a deep fall. What was in flight fills the queue for about as long as the playout delay lasts, and the chains into a lower level come after that.
In `failover`'s storm, viewers of the dead relay get nothing for 100 ms in mid-turn. On 12x6 tiles and on phones, the level that is owed leaves no room for a turn's chains.
By the last design no constant moved the late turns by more than 6%, so further gains need cheaper chains and not a better order.
