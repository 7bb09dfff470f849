# An 8K tiler jumped ahead for ever

**Symptom.** In five minutes of 8K by SRT on 24 threads, Chromium drew 13 to 18 frames/s. It froze for 5 to 8 s in every half minute, though the machine had a third of its time to spare.

**Cause.** A tiler that is over 1.5 s behind its camera jumps to the present, by opening a second decoder. At 8K that takes seconds, so each jump left it far enough behind for the next.
The first opening started the loop.

**Fix.** An input knows how long it took to open, and jumps only over more than twice that. A unit test in `input/lag.rs` has the case.

**Result.** In one run of `web/test/browser/endurance.ts`, Chromium drew 30.0 or 30.1 frames/s in each of ten half minutes. The longest gap was 77 ms, the width stayed 7680, and no frame was dropped.
Tiling took 6.7 threads and ffmpeg 4.3.

**Open.** `behind_s` stayed between 2.1 and 2.6 s. The cause is not known. My guess is that the decoder stalls at each large keyframe, and so has little time left to catch up.
