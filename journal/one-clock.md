# One rule for timestamps, and a backlog behind what is live

## The problem

Nine modules (1,112 lines) repaired a camera's timestamps, one for each fault that had been found, and imported each other in a circle. They served only
pushed streams. Seventeen tests of inputs were expected failures, and some of those lost pictures. After a stall of 20 s behind an ordinary uplink, viewers
stayed 15 to 17 s behind, and what was skipped was not recorded. Nor was the first second of each connection.

## Rules that were weighed

| Rule | Outcome |
|---|---|
| Trust timestamps, keep one offset, start again at a large jump, as most servers do | Not built. By reading the tests, it fails all those of coarse, slow and stopped clocks, and drops crowded pictures |
| Repair after decoding, where the length of sound is exact | Kept for files only. A replay for late sound needs the same times from two decoders, and a second of 8K is 1.3 GB |
| Decide at once, and make up for a wrong guess with a gap in the other track | Not built. The first packet of a burst looks like a loss, so each burst would leave a gap |
| The median of timestamps, count and order | Not built. On paper it fails for a slow clock that also loses pictures |
| **Count; make a packet that disagrees wait; let a second clock decide** | Chosen |

The old modules had to answer for each packet at once, so most of their code took guesses back. Waiting removes that. Since the count keeps pictures a
frame apart, the timeline has no way left to drop one.

## What went wrong on the way

The rule was first run on made-up streams: each fault at five rates, three moments, several sizes and in each track. Four of eleven tests passed at first.

- Errors of under a frame were ignored if they scattered. Random losses scatter too, and left pictures a frame early. Only a swing back towards the count is jitter.
- A track took over the other's offset whenever that had just changed. With both clocks 15% slow, that added up to 68 ms. A track in doubt now shares nothing.
- When two stopped clocks caught up, each took the other's jump for lost time: 0.24 to 0.29 s out of step.
- Following a drift while the clock was known to be slow added 52 ms.
- On real streams, 29 of 120 tests failed. Mostly, a decision looked at all that one read had brought, up to 6 s. The clock now admits one packet at a
  time. With two small fixes, that left 7.
- 48 was among the usual rates, so a slow clock's 45.5 was rounded to it and halved.
- Matroska cut times to milliseconds, which put a decoder's first picture just before its start. Times are now whole milliseconds.

Left: when a jitter of 100 ms begins at 15 frames/s, one made-up case of nine ended 82 ms out of step. The made-up tests go to 60 ms, and the real one has 100 ms at 30.

Of the seventeen expected failures, thirteen now pass, two are ambiguous and are named, and two remain, both of what viewers get of very late sound.
The price is the wait: two frames after a loss, and a still of 1.2 s at a small jump. A clock that stays slow keeps the call 1.2 s later.

## Timestamps that scatter

That last case was the edge of something larger. A sweep of four kinds of scatter, at four sizes and 150 seeds each, found sound out of step in silence at
every frame rate. These are the runs of 600 at 15 frames/s that were over 40 ms out, and in brackets those in which nothing was named.

| | It begins later | It is there from the start | A loss of 0.1 s within it |
|---|---|---|---|
| Jitter of ±10 to ±100 ms | 2 (2), now 2 (0) | 218 (170), now 13 (1) | 185 (173), now 4 (0) |
| Late at random, by up to 20 to 200 ms | 52 (38), now 9 (0) | 261 (209), now 208 (1) | 45 (20), now 13 (0) |
| Bursts of up to 0.05 to 0.9 s | 32 (31), now 21 (0) | 332 (66), now 113 (0) | 41 (9), now 18 (0) |
| Ticks of 0.05 to 0.9 s | 0, now 0 | 200 (200), now 100 (50) | 397 (397), now 0 |

The rule had asked only whether some timestamp comes back to the count. It now asks that of the scatter as a whole (`clock/scatter.rs`).

- Any wide scatter at the start was taken for a coarse clock, which is right at its top. Only shared timestamps now mean ticks or bursts.
- Three late timestamps in a row passed for a loss. Uneven ones must now stay away for longer.
- A scatter whose two ends have moved alike has lost packets, although it still reaches the count.
- A rate was believed after 1 s, however wide the jitter. The study now lasts until the jitter is 6% of it, or 2.5 s.
- Letting the count drift by the newest timestamps alone made a loss good twice, by the drift and by the gap. Both halves of the memory must agree.
- Measuring scatter by its width took a drifting clock for jitter, and left it 88 ms out. Scatter is what both rises and falls.

What is left is mostly ambiguous. Timestamps that are 0 to 200 ms late from the start are exactly those of a track with ±100 ms of jitter that begins 100 ms
later. So scatter of over 40 ms is always named. Long bursts from the start also hide the frame rate for longer than we are willing to wait. The two silent
runs of jitter were 41 to 45 ms out. The 50 are one case: ticks of 50 ms at 15 frames/s give the very timestamps of a camera of 20 frames/s that loses every
fourth picture, and end 50 ms out when the sound is coarse too.

## The backlog

| Option | Outcome |
|---|---|
| Skip it, as before | The recording lacks it |
| Play it faster | Kept, at three times. Alone it needs half the stall's length, and CPU to spare |
| Number frames ahead, and fill the hole later | Not built. Every part that handles a take would have to expect frames out of order |
| Decode it fast into a temporary file | Not built. Its time grows with the stall |
| **Split the compressed stream, and begin a new take at its newest picture** | Chosen |

The same step serves a newer connection, which used to drop what was unplayed after 10 s, and a drain, which had its own policy for catching up.
After a stall of 20 s, viewers of three calls were 0.6, 0.7 and 1.4 s behind, 30 s later (one run, four calls and other tests on four cores). In that run the second
decoder took 0.9 to 4 s to start, during which the picture stands still. Starting it on another thread would hide that, and has not been done.

At first a second decoder could begin at a keyframe from before a rise of the rate. It was left at that rise without a picture, and the camera was cut off.
Now it waits for a later keyframe, and a jump that fails leaves the first decoder running.

A live URL is fetched by an ffmpeg that only copies bytes, so that it takes the same way.

## The end of a take, and voices

Opus holds up to 26 ms. A flushed copy in each frame would have more than doubled the sound's bitrate, so each recorded frame waits for 26 ms of the
next one's sound instead. The delay to the screen has not been measured again.

Stills during an absence would have saved voices sooner, but would tell viewers that the camera is back. So later frames carry them, with a note that has the export pause.

## The eased limits, put back

`is_mended` allowed 67 ms at 15 frames/s if the fault was named. It passes at 40 ms, which is its limit again. Of the cases that let 6 seeds of 60 miss, random lateness misses none, and may now miss none.
Large jitter misses by 0.1 ms, long bursts in 2 seeds of 60 (48 and 67 ms), and a loss within the scatter in at least 3 (77 to 81 ms). Each has an expected failure that allows no miss.

Three other cases have no fix, since another camera sends the very same packets and needs the other reading. A jump in one track of a sorted stream is, byte for byte, a loss in that track.
Sound that is 5 s late from its start is a microphone whose clock is 5 s behind. Pictures at 15 frames/s whose clock runs at half speed are those of a camera at 30 whose uplink carries half of them in time.

## What has no cure is named

The six expected failures demanded sound in step where the packets do not say what that is. `clock/tests/ambiguous.rs` now gives the clock each such stream twice: as the faulty camera's, and as
that of a twin which made the same packets at other times. The answer suits the twin and misses the other by over 120 ms, so no answer is within 40 ms of both. Each must be named.

| Stream | Its twin | Named |
|---|---|---|
| The pictures' clock is slow, and gives an everyday rate | A faster camera on a thin uplink | Within 2.5 s at half speed, and 6 s at 96% |
| A jump in one track of a sorted stream | A loss in that track | At that packet |
| Sound that is 5 s late from its start | A microphone that starts later, with its own clock | At its first packet |
| Timestamps that scatter | The same scatter, right at another place within it | Within 6 s |

Large jitter, long bursts and a loss within the scatter are of the last kind: their errors (40 to 81 ms) are less than the scatter is wide. For those three this is an argument, and no proof that a better
estimate could not miss less often. Their tests still allow only 6 misses in 60 seeds, and now demand that each is named within 6 s, where any time would do before.

The check found one case that was named late. A slow clock of the pictures was named only at an error of 1 s, which takes 25 s if 24 frames/s seem to be 25, and the random trials excused that.
A lower threshold was not tried, since ordinary senders interleave unevenly by more. The lag is now named once its least value has risen in two windows of 1.75 s in a row. Pictures that become later once raise it
only once. The trials have lost their exception.
