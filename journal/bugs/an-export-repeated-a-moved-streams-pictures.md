# An export repeated a moved stream's pictures, and named a gap

**Symptom.** After a call had moved to another tiler, its export named a gap of 1 to 9 s where nothing was missing. After a tiler's kill, it also showed twice the pictures since the last keyframe.

**Cause.** Each tiler gave the stream a name and a clock of its own. So the export could only guess the time between two takes from their numbers, and could not tell that they overlapped.

**Fix.** The front, which has the whole stream, runs the same clock over it (`Timekeeper`). It tells each tiler the stream's secret, and the time of the keyframe at which that tiler begins.
All takes then have one time line, and the export shows each moment from the take that goes on for longest (`export/overlaps.rs`).

| Option | Why not |
|---|---|
| The camera's own timestamps as the time line | They jump, wrap and stand still, which is why there is a clock |
| Drop the new take's first frames, as repeats are dropped | A take that was cut off is the worse copy. It lacks the B-frames before its last picture, and that picture's sound |
| Have the new tiler skip to the old one's end | After a kill, nobody knows what the old one has saved |

Sound changes over in the middle of the overlap, since a decoder's first packet of AAC is not whole. A drain had no overlap, and left 40 to 80 ms of silence. So its old tiler now gets 0.2 s more of the sound.
The new take's voices are put after the old one's, or a speaker would be heard over themselves for the length of the overlap.

With a kill by RTMP, a pause by SRT and a drain of HEVC by SRT, once each, the export had all 480 pictures once and unbroken sound, and named no gap.
A picture can still be repeated or left out at the seam if the two tilers put it in neighbouring frames, as they may when they thin a fast camera's rate.
