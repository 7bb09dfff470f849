# A crop at the left was ignored, and a 2:1 picture was refused

**Found by.** An independent test of WHIP (whip-10).

**How it showed.** A stream that was coded 800x384 and cropped by 32 at the left was refused for being 800x384.

**Cause.** By default ffmpeg rounds a crop at the left down, to keep its rows aligned in memory.

**Fix.** Decoders are given `-flags:v +unaligned`.

**Test.** `a_crop_at_the_left_is_exact`.
