# Levels follow the camera's bitrate

**Problem.** The levels' bitrates depended only on the picture's size. A 4K camera of 8 Mbit/s took twice its own bytes in the archive, although no level can show more than the camera sent.
The aim for that camera was an archive of at most 1.5 times its bytes that loses at most 0.5 dB, and at most 1.1 times for a viewer on 25 Mbit/s.

**Decided.** No level has more than 1.45 times the bitrate of the camera's pictures, as far as that raises its quantiser by three steps at most. In practice only the top level moves, so thin links lose nothing.

## What it costs

The camera is `steep`, encoded again by x264 at 7.75 Mbit/s. Twelve viewers with recorded heads watch on 25 Mbit/s. Each row is one run, with [references by what is inherited](quantisers-by-view.md).

| | Base and top, Mbit/s | Over the camera | The recording, dB | A viewer, Mbit/s | Over the camera | Its viewport, dB |
|---|---|---|---|---|---|---|
| OpenH264, a fixed bitrate, and one quantiser for a level | 15.3 | 1.98 | 37.20 | 8.3 | 1.07 | 36.94 |
| Following the camera, with quantisers by view | 11.0 | 1.42 | 36.15 | 6.3 | 0.81 | 35.67 |
| **The same with [our own encoder](own-h264-encoder.md) and [priced tiles](pricing-tiles.md)** | 10.9 | 1.40 | 36.83 | 6.4 | 0.83 | 36.31 |

So the rule alone meets the bytes and loses the recording 1.05 dB. Only with the better encoder is that within the aim, at 0.37 dB. The viewer is still 0.6 dB below the first row,
and far from 45 dB against the camera's picture: coding a noisy picture again at these bitrates does not come near that.

On links that the tiles fill, the cost is small. A top level of 0.71 times the usual bitrate, which is the limit, took 2 to 3 points of turns and 0.1 dB from `swing` on `cliff` and `park`, and 1 to 6 points and 0.4 dB from `snap`.
The 5th percentile rose by 0.1 to 1 dB, and flicker fell.

## Options

| Option | Outcome |
|---|---|
| 1.45 times the camera, without a limit | Not built. Each halving of the top level costs the recording about 2 to 2.5 dB. From a very thin camera, viewers with bandwidth to spare would get a picture far below the camera's own. The answer there is to [pass its stream on unchanged](passing-the-original-on.md). So a camera under half the usual top level still takes more than 1.5 times its bytes |
| All levels shrink together | Not built. The lower levels are not archived, and serve links that are thinner than the camera |
| A richer top level from a rich camera | [Measured](quantisers-by-view.md#the-levels-bitrates-stay): 40% more uplink gains viewers about 0.1 dB at most |
| Declaring the lower bitrate in the take | A pushed camera's bitrate is known only after two seconds, and changes. So the take declares the usual bitrates as upper limits, as it does for easy footage, and the catalog has the true ones. Relays therefore reserve as much as before |

## Knowing the bitrate

Where the stream passes through our hands, its log counts the pictures' bytes in each second of the stream's own time. The bitrate is the mean of the last ten whole seconds, so it does not depend on how far a file has been read ahead.
Where ffmpeg opens the input, it is what the container states. Matroska and an unrecorded RTSP stream state none, and keep the usual bitrates.

`footage prepare` opens its file as `publish` does, and takes the bitrate at the clip's last picture. A clip that has passed through a filter or has had noise added is no longer the camera's, and has none.
