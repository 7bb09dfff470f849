# RTMP's packets reach ffmpeg as Matroska

**The problem.** Debian 12's ffmpeg 5.1 decodes HEVC and Opus, but its FLV demuxer knows neither. It called HEVC "flashsv", and Opus ended the stream.
Our own demuxer dropped Enhanced RTMP's multitrack and ModEx packets without a word.

| Option | Against |
|---|---|
| Require a newer ffmpeg | It is not what the distribution has |
| Repack as MPEG-TS, which SRT uses already | It needs start codes, ADTS and Opus's control headers, and cannot hold G.711 |
| **Repack as Matroska** | It has no decoding times |

Matroska takes each codec's configuration and packets as FLV has them, so the writer is about 70 lines.

Two things went wrong. Without a `Video` element, ffmpeg takes the track to state that it has one eye, which hid the codec's stereo message.
And ffprobe guessed 29.97 frames/s for a stream of 30, which no longer matters, since the rate is now measured from the timestamps.
The tests build the enhanced packets themselves. No real sender of multitrack or ModEx was tried.
