# Seams, sound, and measuring in a browser

**Seams.** A sharp tile beside the base has an edge like a cut. Only what the same frame has can be used to soften it.

- *Fading into the base everywhere* would put a stripe between two levels that is softer than either.
- *A map of sharpness over the picture,* sampled for every pixel, costs all pixels for the sake of few, and a cube's faces are not
  neighbours in the picture.
- *A second pass over the mesh's outermost cells,* about three degrees. Each vertex on the border knows which tiles meet there on the sphere,
  and is opaque if one of them is lower. Beside the base the pass draws the base. Beside a lower level, which this tile does not have, it draws
  the tile blurred to the neighbour's pixel size, on each axis. A view of one level draws nothing more. **Chosen.**

In screenshots of one frame with and without, the cut against the base becomes a falling out of focus. It costs three degrees of sharpness
there. Between the middle and the top level there was no seam to see at 960 pixels, either way. It has not been watched on a real screen.

**Sound.** It used to jump when it was 60 ms from the picture, which a clock that runs 3% slow would make a click every two seconds. Resampling by
3% is half a semitone, and the 20% of a refill far more. So a packet gains or loses one period of its waveform, as in NetEq, whenever the sound is 15 ms
off. Units also go to the page as they arrive, not with the next picture: at the shortest delay they would all have been too late. Nobody has listened to it.

**Timing a turn in the player.** The overlay used the level that the link owes. In a small window, on a slow device or behind a thin uplink, every turn then
read "over 2 s". It now times a turn until the focus is as sharp as it was before. `make measure-browser` still uses the owed level.

**The throttle** held all of the round trip on the way down. That made glass to glass 20 ms too long at 40 ms, and a gaze too early. It now delays both ways.
