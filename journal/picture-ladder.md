# The ladder: each track picks its own size

**Since then,** a level no longer has one quantiser: [each view has its own](quantisers-by-view.md).

**Problem.** Levels had fixed sizes (1/3, 2/3, 1), every tile held the same bitrate, and the base took 1 Mbit/s. That beat
one ordinary H.264 stream by 1 dB on a walk and lost to it from a tripod. A model showed that the best widths differ with
the footage: 1/2, 4/5 and 1 on a walk, all 1 from a tripod. But people walk, stop and walk on, so nothing can be set for a clip.

**Method.** A few tiles of three clips (the hall at 8K and at 2K, and a real tripod clip at 2K) were encoded at 22 pairs of
horizontal and vertical scale and four or five quantisers, decoded, enlarged bilinearly as the player does, and compared
with the source. Rules were then tried on that table. Figures are luma PSNR weighted by solid angle, from one run each, at
a level's bitrate for the whole sphere. `panorelay footage prepare` prints the same for the encoder as it is.

## Size

| Clip, Mbit/s | Best single scale of 1/2, 3/4, 1 | Best scales and quantiser for each tile | The rule below |
|---|---|---|---|
| Hall 8K, 5 | 27.3 | 29.1 | 29.0 |
| Hall 8K, 15 | 33.0 | 34.4 | 34.3 |
| Hall 8K, 45 | 39.5 | 39.8 | |
| Hall 2K, 1.9 | 29.2 | 30.0 | 30.0 |
| Tripod, 0.6 | 40.3 | 40.8 | 40.5 |

Part of that gain is the polar rows, which a table of widths could also have shrunk. The best quantisers came out nearly
equal for all tiles of a level, so there is one, moved a little by each tile's pixels per solid angle.

1. *A table of widths for moving footage and one for still.* Not built: the table above showed tiles of one frame wanting
   anything from 1/4 to 1, and a thin uplink would need more tables.
2. *A price for pixels that follows the quantiser* (**chosen**, `encode/resolution.rs`). At each keyframe, 48 rows and 48
   columns are scaled down and up again at nine scales, and the pair with the least loss plus price wins. The price doubles
   every 2.5 steps of the quantiser, so it also pins the quantiser near 44, beyond which OpenH264 falls off steeply. One rule
   covers plain sky, polar rows, still footage, the base and a squeezed uplink.
3. *A price that follows the codec's measured error.* It needs no constant for each codec, and on the table it was as good
   (33.16 against 33.19, the mean of ten points). Live it was 0.3 dB worse at the low level, and the base swung between
   96x96 and 176x240: a smaller picture has a larger error, which shrinks it further.

**Scaling.** The player enlarges bilinearly, so the encoder sharpens. Keys's cubic with a = -1 or -1.4 was 0 to 0.1 dB above
Lanczos at equal bytes, with two thirds of its taps. I expected the least-squares filter for bilinear drawing to win: it lost 0.1 dB,
because what it boosts must then be coded.

## Quantisers and keyframes

Steps of 2 between temporal layers gained 0.25 dB on the hall and 0.35 on the tripod over OpenH264's own. Its higher
complexity modes gained 0 to 0.2 dB, and its deblocking offsets nothing. Four layers lose 0.6 dB on the hall and gain 0.1 on the tripod,
where they halve a chain. Still tiles had them until WebKitGTK 2.50 proved to fail on a chain that jumps eight frames. Three
layers with the same quantisers cost the tripod about 0.2 dB and a few points of turns in `sim`, and every browser can enter a tile.

One rule places keyframes: a chain ends when it outweighs four of them. That gives 60 to 80 frames on the walk, and the limit
of 128 from a tripod ([both have since changed](refresh-frames.md)). Rate control counts a keyframe spread over its interval, so that quality does not pulse.

**A wrong guess: still footage has small predicted frames.** So has moving footage at a coarse quantiser, where OpenH264
skips whatever it can. Tiles of the low level were taken for still, got fine keyframes and large sizes, and lost 1.4 dB at 2K.
Stillness is now measured on the source (`encode/stillness.rs`).

**Not built: intervals beyond 128.** On the tripod, 256 frames would gain 0.6, 0.45 and 0.3 dB at the three levels, and 512
frames 1.0, 0.7 and 0.4, for someone who never leaves the tile. But in H.264 every entry would be dearer, which is what already
makes turns late on the thinnest link, and the limit sizes every cache, send history and recording chain. It is most worth
trying for AV1, whose chains would stay short. [It was built for AV1 later.](still-footage.md)

## The base

Views of the hall from the base alone, side by side: at 0.22 Mbit/s (480x480) signs, posters and the way ahead are plain, and the
largest lettering can be read. At 0.45 it is cleaner and says nothing more; at 1.0 small signs can be read. The base is seen for
a moment in a fast turn, when knowing where one is matters, so it is 0.22. With pixels eight times dearer (176x176) PSNR is the
same and the picture is a smear: PSNR alone would not have chosen.

The earlier cut and sharpened keyframes ([base-keyframes.md](base-keyframes.md)) went, in e2f0ac1, and remain in the synthetic source.
Rate control now keeps the base's quantiser where a whole keyframe is 0.7 s' worth of its bitrate. A still base then uses less
than its share, and nothing pulses.

## The uplink

Levels are filled from the lowest up, and one that would get under 1.5 times the level below is left out. Scaling all three down
together would give a viewer on a thin link less, for the sake of levels that the uplink cannot make good anyway.

Through tbf at 5 Mbit/s with dips to 1.5, ten viewers had a tile under their gaze in 90% of frames or more in 32 of the 39
seconds, and all 1,350 frames were saved (`unshare -rn scripts/thin_uplink.py target/debug/panorelay 5:14,1.5:5,5:10,1.5:2,5:8,40:6
--width 1152 --top-mbps 25 --keep-size --record`; one run, on a busy machine). Each fall cost about a second of tiles. So did one
recovery, when the link was overfilled; why is not known.

What failed:

- *Averaging complexity only over 48 frames.* A first keyframe that was too large kept the base at its coarsest for five
  seconds, and a camera that began to walk overspent for more than one. The long average is now held within 1.4 times a short one.
- *A catalog of recent bitrates.* After the budget fell, the camera still saw the old figures and dropped tiles that the encoder
  had already made cheap. The catalog now says what tracks will cost at the present quantiser.
- *Resizing every track within 16 frames of a dip* adds keyframes just when there is no room. They are spread over 64.

## Keeping up

Each track has a queue, and a frame goes out when its last track is done while up to two more are under way
(`encode/worker.rs`). Before, every frame waited for its slowest tile. Frames still leave whole: viewers time their playout by the
base, so sending it early would only make tiles look late. Smaller tracks also took 8K from 20 hyperthreads to about 16, of
which a third is scaling (32-core AMD EPYC, busy with other work).

**8K at 30 frames/s is still not reached from end to end.** On a quiet 32-core EPYC, `panorelay publish --keep-size` sent 28 frames/s of the built-in
hall at `--width 7680`, with 26 hyperthreads busy, as drawing the hall competes with the encoders. From an H.264 file of the same hall, at 105 Mbit/s,
encoding took only 48% of each frame's time, but 23 frames/s were sent, with 13 hyperthreads busy. So the limit there is now the input: ffmpeg's decoding or
its pipe, which we have not told apart.
