# Measuring the picture: a loop of real units, tables of error, and rivals

The reason to tile is a better picture on the same link, and nothing measured it: the synthetic source has sizes and no
pictures. Decoding and drawing every view of a run is out of reach. `picture.toml` shows 187,000 views of six million
pixels each. So the work is split. What depends only on the clip is done once, by `panorelay footage`, and a run only adds up.

## The loop

The encoder decides its own keyframes, and they come at irregular times. A loop must not hide their cost, nor break a chain.

| Option | Against it |
|---|---|
| Start every track anew at the end of the clip | A keyframe on all tracks in one frame, which no live camera sends |
| Make the encoder put keyframes a loop apart | A setting in the product that only the lab needs, and it changes what is measured |
| **Each track loops to a keyframe of its own** | Up to one keyframe a loop more than a live camera sends. That counts against us |

The clip plays to and fro, so its pictures repeat without a cut. The encoder starts cold, as it does live, and a track's loop
begins at its first keyframe after 6 s. The loop is a whole number of the clip's periods, and at least 8 s.

To and fro flatters references that reach far back, at the two turning points. It does so for the rivals too.

## Where the error is taken

The obvious table is the squared difference of each source pixel from the decoded picture, scaled up. It would be wrong by up
to 3.5 dB. A view's pixels fall between a picture's, and bilinear interpolation there averages neighbouring errors: white
noise keeps 4/9 of its power. So each cell has 1,024 points on a jittered grid, and at each the source and the decoded
picture are both read as the GPU reads them. That is also a 25th of the work at 8K, and the same for any size or layout of tile.

`panorelay footage verify` decodes the chains that a viewer was shown, draws the view and the source's, and compares:

| Tables less views really drawn, dB | Views | Mean | 95% within | Worst |
|---|---|---|---|---|
| Hall, 8K | 60 | +0.02 | 0.31 | 0.39 |
| Tripod, 2K | 100 | -0.01 | 0.47 | 1.42 |

One view can be further off than the mean, since a cell at the edge of a view counts with its mean error, whichever part of it is in sight.

## The rivals

- Each runs on one thread. With threads `zerolatency` cuts x264's pictures into slices, which would weaken the rival and make it depend on the machine.
- Widths are tried from narrow to wide, until one scores 0.2 dB below the best. All narrower ones together cost less than twice the last.
  Stopping at the first fall would be unsafe, as the source's own width is spared all resampling and can score well above its neighbour.
- The width is chosen by views all round near the horizon, not by a run's gazes. Then a rival depends on the clip and the link alone, and is encoded once.
- Each is *given* 85% of the link. x264 does not use it all on the tripod: `veryfast` takes 75 to 80% of the link there, and `medium` 70 to 77%.

The hall is its first 129 frames, 4.3 s: about half the way from one arch to the next. At 8K they fill 5.7 GB, and the twelve rivals take hours of one core.
