# AV1, and what its chains need

[Our own H.264 encoder](own-h264-encoder.md) has since closed most of the gap, and that entry has libaom's other speeds.

**Problem.** A plain AV1 stream beats a plain H.264 one by 3 to 4.5 dB, so H.264 tiles cannot beat it. Tiles need an encoder that
takes each frame's parent and quantiser from outside, under a licence that suits ours.

**Options.** x264 is GPL, and its thinned streams do not conform. SVT-AV1's better presets break chains. libaom (BSD) has both
controls. It comes from the crate `libaom-sys`, which builds it in 3 minutes of CPU and is the same everywhere; Debian's package
is older, and its bindings would have been ours to keep. The crate builds without optimisation outside `--release`, so
`crates/media/libaom.cmake` overrides that.

**Chains.** An AV1 frame inherits entropy contexts and more from a reference, and with order hints on it looks at all seven. So
each temporal layer has a slot, a frame uses only its parent's, and order hints are off, which cost nothing measurable. Entered at
every one of 160 frames, through changes of size and of hierarchy, a track gives the same pixels as when watched throughout, in
libaom, Chromium and Firefox. Chromium's equal libaom's byte for byte; Firefox gives only converted colours.

**What went wrong.** At first AV1 was 3 dB *worse* than OpenH264 on the tripod, and the deeper the hierarchy the worse. Sizes grew
with the distance from the last frame of layer 0, which gave it away: libaom silently writes only to slots that one of the seven
references names, so every frame had been predicted from layer 0. One unused reference now names the frame's own slot.

**Settings,** at equal bitrate, on a few tiles of the hall and the tripod clip, against speed 7:

| | Hall | Tripod | CPU |
|---|---|---|---|
| Speed 6 | +0.4 dB at 8K, +0.9 at 2K | -0.3 to -0.8 | 1.5 to 3.5 times |
| Speed 6 for the lowest layer alone | +0.3 | -0.3 to -0.7 | |
| Speed 8 | -0.6 | -0.6 | about the same |
| The keyframe as a second reference | +0.05 | +0.05 | |
| libaom's own SVC mode; cost updates, trellis, superblock size, sharpness | within 0.3, no gain over 0.1 | the same | |
| Eight layers in place of four | | +0.2 | |

Speed 7 stays. Large blocks make plain pixels cheap, so AV1 does best with a third of H.264's price for pixels (+0.5 dB at the low level).
The whole encoder at 2K is then 1.3 to 1.7 dB above H.264 on the hall, and 0.2 to 1.1 on the tripod, where about 20 bytes of header
in every unit take a sixth of the low level. One tile of the hall at 8K was 2 to 3.5 dB better.

**Not done.** A track has one thread, and the largest tiles of 8K take longer than a frame on it, so `publish` will lower the size.
