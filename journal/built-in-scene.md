# The built-in scene: rays traced once, and a pre-encoded loop for small machines

**Problem.** The demonstration needs moving 360-degree footage with fine detail, with no file and no ffmpeg, on four
cores that also run three relays and a browser.

**Drawing it.** The hall has one cross-section all along and the camera walks straight down it. So each pixel always
meets the same line of the same surface at the same distance, and a frame only slides a texture along that line. Only
the arches, which give the parallax and carry the signs, are tested anew.

I guessed 5 ns a pixel. Measured with `perf` at 4K, on hyperthreads of a busy 2.3 GHz Xeon VM:

| Version | Painting | Painting, scaling and encoding |
|---|---|---|
| Y, U and V together in one 64-bit word for every pixel; every arch read | 28 ns | 57 ns |
| Colour for one pixel in four; a bit mask says where an arch is only air | 23 ns | 49 ns |

The rest is cache misses on the ray table and the textures. But even free painting would leave 26 ns, so that 4K would
take six cores and the demonstration's share of four would buy about 1536x768. At that size nothing looks sharp.

**Options.** Smaller pictures (above); SIMD gathers (unsafe code, for at most half); shipping a video (tens of
megabytes in the repository); or using the fact that the walk repeats every 32 s.

**Chosen:** `publish --pre-encoded FILE` encodes one lap at 4K, once (240 s of CPU, 145 MB), and replays its units under new
frame numbers: 0.4 s of CPU for 10 s of a recorded call. A lap cannot simply restart, as tiles have their keyframes at
different frames and a unit must follow the very picture it was predicted from. So the file holds 32 frames more than
a lap, and each track loops at a keyframe of its own.

Without `--pre-encoded` the scene is encoded live like any input, which is what the tests use.
