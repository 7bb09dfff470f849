# Still footage: long chains, and keyframes that take a thin link a long time

**Since then,** both codecs reach 512 frames by [refresh frames](refresh-frames.md).

**Problem.** From a tripod, a keyframe is tens of predicted frames' worth of bytes. On `picture-2k.toml` H.264 tiles gained 4.0 dB
but failed `sharp` (81% on the thinnest link), `fair` and at times `age`, and AV1 tiles lost 0.2 dB to one AV1 stream.
Figures are from `sim` with recorded heads; `scripts/picture_figures.py` takes them.

## What was changed

| Step | H.264: gain, turns | AV1: gain, turns |
|---|---|---|
| Before | +4.0, 87.8% | -0.2, 92.8% |
| Longer AV1 chains, finer plain tiles, and two faults of thin links mended (one seed) | +4.2, 91.6% | +0.6, 95.7% |
| The rewritten planner (two seeds) | +4.1, 93.0% | +0.5, 96.6% |
| Rare keyframes may be larger, and a turn's chains give way (four seeds) | +4.4, 92.9% | +1.3, 96.9% |

The two faults: a full packet's time on the link was taken for a clock's drift, so the queue crept to 100 ms in 45 s; and a thin take
lost 65 ms of playout delay on every link, for a packet's time on the thinnest.

**AV1 chains reach 512 frames.** Keyframes took 40% of a thin link. With eight layers such a chain still has few units. At first the bound was
simply raised for all. Three tests of the archive then failed, rightly: every holder of every recording kept 17 s on its disk where 4 had done.
Now a take declares `chain_frames`, and only AV1 takes exceed 128.

## Which keyframes a link may be given

A level is withheld if its keyframe takes the link over 130 ms, since the base shows meanwhile. That kept gravel at the low level on 750 kbit/s,
6 dB worse than it could be, to spare a keyframe of 150 ms every 4 s.

| Rule, two seeds | H.264 gain | Its 5th percentile at 750 kbit/s | AV1 gain |
|---|---|---|---|
| 130 ms | +4.1 | +1.1 | +0.5 |
| 260 ms | +4.5 | -1.9 | |
| The time that the base shows is added to the level's error | +4.4 | -1.1 | +1.2 |
| **4% of the keyframe interval, within 130 to 260 ms, and a turn's chains always give way** (four other seeds) | +4.4 | +0.9 | +1.3 |

I took the fall of the 5th percentile for the keyframes themselves. It was mostly the chains: once the middle level was on offer it became the
focus's level, and entering it in a turn pushed the rest of the viewport down to the base. With no level for the whole focus, the bare share of the
viewport fell from 1.6 to 0.3%, but the hall at 12 Mbit/s fell from 99 to 90% of turns. Falling back a level whenever the chains would be late halves
the bare share, and costs no turns. Both rules apply only where the camera measures errors.

## What is left

On 375 kbit/s the H.264 focus is as good as the rival's 94.3 to 95.1% of the time. Nearly nine in ten of the other moments are near misses at the
low level, most of them in the steam, by 0.2 to 1 dB. All the clip's motion is there, so the rival spends its bytes on that one view too, and the
link has no room for the middle level.

- *Weighing the focus more, or plain tiles more,* in the knapsack changed nothing: the level was not on offer.
- *Finer quantisers for steam* (`plain_share` 0.55, `min_qp` 18.3) raised `sharp` by about a point. They also raised the bare share from 1.0 to 1.6%,
  lowered the 5th percentile by 1 dB, and did not mend `fair`. That passes a guard and looks no better, so it was not kept.
- A quantiser for each macroblock would suit a tile that is half steam and half gravel. It was not tried.

## Failover and export

`picture-failover.toml` breaks no promise on two seeds, with freezes of at most 141 ms. For the hall that walks, stops and walks on, the viewport
was above the base 89.4 and 92.1% of the time, against the guard's 90. With real processes, 20 s of each clip were recorded at 1152 pixels in each codec while
the ingest was killed. Each export had all 600 frames, the worst at 36 dB against the input.
