# An independent check of the camera's side

Streams with a number in each picture and a beep each half second went to real `publish`, `ingest` and `serve`. Exports were read back, picture by picture, and
a viewer's frames were compared with the camera's clock. Pictures were 384 wide, on four cores of a busy machine.

## What broke

| Stream | What happened | Cause and cure |
|---|---|---|
| An MP4 copied to SRT, TCP or UDP | Its first 30 pictures were missing, without a word | x264's notes came before the parameter sets, and only one transport packet was searched for those. All up to the first slice now is |
| RTMP, stalled for 130 s | 261 of 4,620 pictures were recorded | The call's end closed a connection whose camera still held the rest. It now stays open, without cores, for 15 minutes |
| A backlog, and then a stop, an end or a later camera | It was dropped (found by reading) | The take now finishes as an overtaken one does |
| A backlog, and then a kill | It was lost, as was known | See below |
| A pipe or `http`, stalled for 4 s | Viewers stayed 7.9 and 4.9 s behind | These were paced like files. One that states no length now makes up for a wait: 0.7 and 1.2 s |
| A jump at 30 frames/s | The export could gain a still, with 33 ms of silence | The new decoder began at a time rounded to a millisecond, and a third of a millisecond of sound got a frame of its own |
| A TCP stream of raw video that falls silent | `publish` exited with 0 | The fetcher's timeout reached ffmpeg as the stream's end |
| Ambisonics through a pipe | Mixed as loudspeakers or refused, as was known | The first 32 MiB are kept, so that ffmpeg can open them again |
| An export by `serve` | Its notes were thrown away, as was known | They are in the API and on the owner's page |

## A backlog that outlives its process

| Option | Why not |
|---|---|
| Name the files to which a long backlog spills | They begin at 32 MiB and between keyframes, and say nothing of what has been encoded |
| Keep the camera's raw bytes | The clock would time them anew, so nothing would say where a take had stopped |
| Go on with the same take after the crash | Relays may have frames of it that the spool has not, and two frames would get one number |
| **Log the timed pieces, and the stretch that each take has** | Chosen, and the only one built. They replay through the usual pump, into a take that is ranked after the old one |

Every recorded stream is logged, since a backlog needs the keyframe from before anyone knew of it. Three calls with backlogs of 30 to 33 s were killed, and the ingest was
killed again while it encoded them. The exports were in order, with sound within 7 ms, and lacked 1, 1 and 2 pictures that had been in the encoder, each with a note.

## What held

- 1280 wide for 8 s, three times each against the last release: 38.7 dB from a file in both, and the same by RTMP and SRT, where the old one lost up to 65 pictures at the start.
  Viewers were 0.3 to 0.4 s behind. CPU seconds, new against old: 8.2 to 9.8 against 7.8 to 9.2 from a file, 8.8 to 10.9 against 7.4 to 8.3 by RTMP, 9.3 to 10.0 against 6.2 to 8.7
  by SRT. With BT.601's primaries, which used to be ignored, it is clearly worse: 12.9 to 14.2 against 7.1 to 9.1. The new figures are from the dev profile, and for more pictures.
- After stalls of 4 s by SRT and 130 s by TCP, viewers were 0.8 s behind within 3 s. With the cores overloaded they were up to 4 s behind, and jumped repeatedly.
- The spool saved every frame through two kills of an ingest in an outage, an expired token, and two publishers at once. It left a take alone before another cluster.
  On a full disk, frames were saved from memory, or named as lost with exit status 1.
- Open groups of HEVC, intra refresh, slices, MBAFF, RGB, 29.97 and 60 frames/s, 5.1 at 8 kHz, MJPEG, ProRes, VP9, raw video and HLS: colours within 8 of 255, sound within 16 ms.

## What was left

- **H.264 files that stop stating their colours.** A second output of ffmpeg, through `trace_headers`, does log each parameter set. But it failed at the change in FLV, logs errors for
  every other codec, and cannot undo a stale range, which ffmpeg has applied by then. That seemed too much to add to every ordinary file.
- **The picture still stands** while a jump's decoder opens: 0.6 to 1.8 s on overloaded cores. To open it on another thread, the old take must be kept from passing the handover meanwhile.
- **A wrong guess.** The last picture by SRT was sometimes missing from ffmpeg. From a sender that sends every packet before it hangs up, four of four were whole.
