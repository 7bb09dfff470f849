# Encoding: one OpenH264 for each track, steered from outside

**Partly superseded** by [the ladder](picture-ladder.md), which changed the rate control and gave each track a queue of its own.

**Problem.** Relays never parse a codec: they believe each unit's parent. So the encoder must make exactly one unit for
each frame, with a reference structure known in advance, keyframes where we say, and a rate near the declared one,
because relays choose levels by it.

**Rate control.** Only the last was built; the others fell on reading OpenH264's source.

1. *OpenH264's own.* It holds a rate by skipping frames, and with that off it does not promise the rate. It also decides
   each keyframe's quantiser by rules of its own.
2. *One quantiser for the whole sphere.* Even quality, but the busy tiles on the horizon, where people look, would cost
   far more than the share that a viewer's budget assumes.
3. *Rate control off, and an integrator for each track* (`crates/media/src/encode/rate.rs`): the quantiser moves 0.1 for each
   frame's worth of bytes overspent, and faster in a take's first second. It is five lines, and the top level came
   within 6% of its rate in all 45 runs below. A tiny base can hit the coarsest quantiser and overshoot: 20 kbit/s for
   a declared 13 on the hand-held clip.

Every frame's type and temporal layer are checked against what the unit will claim, so a new OpenH264 that behaved
differently would stop the camera and not corrupt viewers.

**What keyframe interval costs.** Each clip was encoded at three rates and five intervals, 512 frames each, and the rate
interpolated to the PSNR of the middle rate at interval 32:
the example `cost` of `panorelay-media` did that, and `panorelay footage prepare` has since taken its place.

| Clip | Width, grid, Mbit/s | PSNR | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|---|---|
| Fixed camera, people walking (OpenCV's `vtest.avi`) | 768, 2x1, 0.4 0.8 1.6 | 37.5 | +51% | +16% | 0 | -9% | -14% |
| The built-in walk (`scene`) | 1920, 4x2, 4 7.5 13 | 35.7 | +36% | +12% | 0 | -6% | -8% |
| Hand-held close-up (imageio's `cockatoo.mp4`, to and fro) | 1280, 2x1, 0.8 1.6 3.2 | 42.8 | 0 | 0 | 0 | 0 | -1% |

The two real clips are ordinary videos cropped to 2:1 and played at 30 frames/s; no real 360 footage was at hand. Both
had been compressed before. Going from 32 to 128 saves at most a seventh, and makes the mean chain 17.5 units, not 5.5.
I expected the fixed camera to match the synthetic `still`; it matches `walk`. Footage with 18-fold keyframes has to be
a locked-off, clean picture in which nothing moves.

**Cores.** `docs/guide/publishing.md` has the table: 7.5 for 4K and 26 for 8K. Without OpenH264's assembly, which its crate
drops silently when `nasm` is missing, scaling and encoding 4K took 12.6 cores in place of 6.4. With 32 tiles on 32
threads the slowest tile set the pace: the walk took 24 ms a frame at 4K and 81 at 8K. Encoding the largest tracks first,
and letting idle threads help paint a tile, made that 20 and 60. One track still runs on one thread, and every frame
waits for all of them, so 8K from a file used only about 20 of 32 threads and missed real time by 11%. I guessed that finer tiles
would close the gap: 12x6 still missed by 5%, and a 12x8 cube by 13%, its resampling costing more than its fewer pixels
save. Letting each track run on without waiting for the others is the next thing to try.

**Reading an input.** Probing with ffprobe and then opening with ffmpeg opens a camera twice, which a listening socket
cannot do. Two outputs of one ffmpeg fail when there is no sound. So ffmpeg writes raw pictures and sound into one AVI
stream, whose header gives the size, the rate and whether there is sound, and which takes 60 lines to read.
It has since become NUT, [for its timestamps](bugs/drift-put-sound-seconds-late.md).

**What failed on the way.**

- *Setting the quantiser every frame*, to have steps of 2 between layers, put `WelsCPUId` at 1.1% of the profile: each
  change of options runs `cpuid`, which traps in a virtual machine. OpenH264's own steps of 3 and 1 need a call only
  when the rate controller moves.
- *A new take killed the old one's recording.* On lowering the size, the new camera connected while the old one finished
  beside it. But relays refuse a superseded camera, which then gives up its unsaved frames: nothing on a good uplink, a
  minute on a thin one. Now a take is seen saved before the next begins, and resizing waits while there is a backlog.
- *The first guess of a machine's size* was 30 million pixels a second for each core, from the time of a lone top-level
  tile. With the lower levels, scaling and shared hyperthreads it overloaded twofold, so it is now 16 million.

## Real units against synthetic ones

The benchmarks use a synthetic source. This is how it compares with the real encoder at the top level, with three layers
and a keyframe every 32 frames. Sizes are multiples of the track's mean unit.

| Footage | Keyframe | Every 4th | Every other 2nd | The rest | Bytes at interval 8 / 16 / 64 / 128 |
|---|---|---|---|---|---|
| Synthetic `still` | 17.9 | 0.99 | 0.45 | 0.22 | +158 / +53 / -26 / -40% |
| Real: fixed camera, people walking | 8.6 | 1.50 | 0.70 | 0.45 | +51 / +16 / -9 / -14% |
| Synthetic `walk` | 8.8 | 1.63 | 0.73 | 0.37 | +67 / +22 / -11 / -17% |
| Real: the built-in walk | 6.2 | 1.83 | 0.71 | 0.46 | +36 / +12 / -6 / -8% |
| Synthetic `busy` | 2.5 | 2.08 | 0.94 | 0.47 | +4 / +1 / -1 / -1% |
| Real: hand-held close-up | 2.1 | 1.80 | 0.96 | 0.60 | 0 / 0 / 0 / -1% |

The last column is at equal PSNR, against an interval of 32. The synthetic source has the right shape, and larger
keyframes than any of these clips. So it makes entering a tile look a little dearer than it is, and long intervals look
about twice as valuable.
