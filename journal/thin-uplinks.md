# Thin uplinks: the camera leaves out whole tracks

## The problem

Every scenario gave the camera 150 Mbit/s, and sites have 5 to 50. A trunk sent watched tracks first and let the others wait. Once the watched ones
exceeded the uplink, all were late: with twelve viewers no turn was sharp at 70 Mbit/s or below, although the whole low level takes 10.
Ten viewers cover 88% of the tiles, so sending only what is watched cannot cure that.

## What was built

- **An allocator** (`camera/allocator.rs`), as in an SFU. Every tile gets a level before any gets the next. A level that does not fit whole goes to
  the tiles that most viewers are being sent; relays sum those counts on the way to the camera.
- **A catalog** tells the relays which tracks flow, with their bitrates, errors and sizes, so that planners ask for nothing else.
- **A budget** for the encoder: a bitrate, and a veto on dropped tracks that lifts after a second. Two controllers on one link would fight, so the
  encoder aims at 85% and the allocator acts only above 98%: with a live encoder it is a safety net for the moments after a fall.
- A track that resumes starts with its chain, a few at a time as the queue allows. Waiting for its keyframe would cost no bytes, but up to
  4 s on still footage; that was not built.

`sim`, one call of 12 viewers on swinging links, the synthetic 60 Mbit/s camera, `record = "fit"`, 157 turns for each figure:

| Uplink, Mbit/s | 5 | 10 | 15 | 20 | 30 | 50 | 70 | 80 | 90 | 100 | 110 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Turns within 150 ms before, unrecorded | | | | | 0% | | 0% | 17% | 62% | 94% | 99% |
| Now | 18% | 99% | 100% | 100% | 100% | 100% | 99% | 100% | 100% | 99% | 100% |

At 5 Mbit/s that source, which cannot lower its rates, has room for about 9 of its 32 low tiles. The real encoder can. Through tbf at 5 Mbit/s with dips to 1.5, on a
heavily loaded machine and at 1280 pixels around, ten viewers had tiles at the gaze in 96% of their frames, and every frame was saved.

## When to believe a fall

This took four tries, and each flaw showed only in a more real setting than the last.

| Rule | What went wrong |
|---|---|
| The least estimate of the last 500 ms | In `sim` the estimate dips from 20 to 12 Mbit/s for 60 ms, several times a minute. Each dip stopped watched tiles, and 2% of frames were recorded without any |
| Drop only while the queue is over 80 ms | Through tbf the estimate also strays upward, since a small frame passes in one burst of tokens. The encoder followed every stray, between 0.5 and 5 Mbit/s. So: the median of 500 ms |
| ... and trust one low estimate if the queue is long | The queue is measured in time *at the estimate*. In `bench`, a busy relay that read its packets late gave one sample of 3 Mbit/s on a link of 150, which confirmed itself and stopped every tile for 700 ms. 11 episodes in 6 cameras of 26 s |
| The queue must last for 120 ms | Kept. 3 episodes, in each of which the estimate itself stayed low for a second on a starved machine |

A queue that stands although the estimate says that all fits lowers the usable share by AIMD.

After a real fall the first version filled the uplink to 98% at once. The queue of 150 ms then never drained, and since watched tiles go first, it consisted of unwatched low
tiles a second old. A partial level now leaves room to drain it in 300 ms. On an uplink that swings between 16 and 70 Mbit/s every 2 to 4 s, frames saved within 1 s went from 97.4 to 99.5%.

## Other choices

- **How full.** Adding tracks up to 95% of the uplink in place of 90% gained no turns below 95 Mbit/s, and lengthened the automatic playout delay by up to 10 ms. It is 92%.
- **How firmly a tile keeps its level.** A challenger must be twice as popular. At 20 Mbit/s, 1.5 times gave a flicker of 5.6 and 2.5 times 2.7, with no fewer sharp turns.
- **The catalog's size** was a wrong guess. It is 3 kB for 32 tiles but 17 kB for 256, and sending it to every relay of the call froze viewers on relays of 3 Mbit/s
  (trial 20000088). It now goes only where tiles go, and versions that change only figures take at most 1% of the uplink. That was not enough.
  Versions in which tracks start or stop still went whole, five a second to two homes, outside congestion control. On 2.7 Mbit/s (trial 7000003085) the trunk took
  their queue for another flow's and lowered its share, which stopped more tracks, which made more versions: it fell to 0.26 Mbit/s and two viewers froze.
  A connection now carries only the entries that differ from its last. In that trial the share of the view at the base went from 58 to 38%.
