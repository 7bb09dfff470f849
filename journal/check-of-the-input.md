# A check of the input

A short, independent check of the one log. Numbered pictures went through real processes of efebcb4e, on an overloaded machine, and each export was compared with what was sent. Later commits were not tried.

## Finds

All three are in `publish pipe:0 --record`. [Recorded pipes](recorded-pipes.md) has their causes and their fixes.

| Find | Runs | Without its trigger | fd232922 |
|---|---|---|---|
| The first 40% of a Matroska file that states 8 s ends with 0, and no error | 2 of 2, and also with two clips of 3 s | From a file, or from a pipe without `--record`, it exits with 1 and names 3.3 s of 8.0 s | Exits with 0 in all three ways |
| A pipe of 256x128 is refused, since its tiles would be too small, but its stream stays in the spool. Each later run for that call saves all its frames, and then exits with 1 because of that stream | 2 of 2, each with two later runs | Both later runs exit with 0 | Refuses it with 2, and the later runs exit with 0 |
| Matroska with B-frames and AAC gives 241 frames for 240, since the first is shown twice. NUT repeats it too. Fragmented MP4 publishes and saves 139 frames, while its export has 91 | 3 of 3 for Matroska and MP4, and 1 of 1 for NUT | From a file, or without `--record`, there are 240 and 91 | 240 and 91 |

## What held

Each of these ran once, unless it says otherwise.

- A pool under random drains, pauses and a kill lost none of 1,056 pictures, and showed the last one twice. A lone ingest under random outages and reconnections lost none of 1,140. That seed drew no kill, and another with four kills lost none of 625.
- A front was killed while its tiler lived, and a tiler was drained with 9 s of backlog in flight. Each export had all 480 pictures, once and in order.
- A tiler was restarted during an outage of the relays. Two runs lost nothing, and one showed the last picture twice. So did a run without any fault, so the fault is not its cause.
- The front's disk was full for 5 s, in two runs. Nothing was lost, but the call's `problem` was empty at the front and at the tiler. No tiler was lost meanwhile.
- The earlier reproductions pass: voices without an ingest, `seconds` after a tiler's death, a lost tiler, a front without a tiler, side data, half a Matroska file, a camera that slows down, and SRT's repairs and lost packets.
- Recorded pipes of y4m, and of MPEG-TS with gradual refresh and B-frames, were exact. No container was refused. MPEG-TS that was cut within a packet exited with 1. Cut NUT, y4m and fragmented MP4 exited with 0, and it was not checked where the MP4's cut fell.

## Sound that a killed tiler never got

A later check's camera sent its sound 500 ms late, and the export had 200 ms of silence at each kill of a tiler, in four runs of five. The killed tiler's spool has pictures for half a second beyond its sound, and the next tiler has both.
The export changed over in the middle of their overlap, which lay in that half second. It now changes over before any sound that the next take has and the first lacks. The recording itself had all the sound.

**Wrong guess.** We first changed over wherever the first take fell silent for good. That cut into the last beep of a take that lacked nothing, where the next take's decoder had only just begun.

The same seed then lost no beep in three runs, of which one had the final rule. Two of them had 10 ms of silence at a drain, as a run before the change had. That was not traced.

## Not tried

Deletions during a move or out of reach, `seconds` after a reconnection, and the quality of pictures that are encoded once more.
