# Decoding ahead

**The problem.** On the same heads and links, the native viewer had 57.0% of turns in time, Chromium's pictures 55.7% as they were composed, and 46.8% as they were drawn.
So the network's thread lost next to nothing, and decoding nine points. It also stalled for 2 s a minute, and broke the `age` guard.

All figures are single runs of [the bench](browsers-in-the-bench.md) with two viewers, on four cores of a busy AMD EPYC: 79 turns by recorded heads, or 35 drags. The relay changed between some rows, so the gap between composed and drawn is the figure to trust.

| The player | Drawn, composed | Stall, ms a minute | Age at p99 | Bare: drawn, composed | One core at the middle level: drags in time, stall |
|---|---|---|---|---|---|
| A picture is begun when it is due, and a chain when its tile is in sight | 46.8%, 55.7% | 2,088 | 386 | 12.3%, 10.2% | 9% of 43 by itself, 2,497 |
| One frame ahead; spare time goes to other tiles' chains; even redraws | 53.2%, 54.4% | 114 | 305 | 10.2%, 9.7% | |
| And the longest playout delay is 20 ms shorter (2c0e59a0) | 54.4%, 57.0% | 104 | 283 | 11.2%, 10.6% | 17%, 2,416 |
| **And no picture has a chain in it** | 54.4%, 54.4% | 101 | 276 | 13.4%, 10.7% | 37%, 386 |

The three parts of the second row were not measured apart.

**One frame ahead.** We had [rejected decoding early](browser-threads.md#decoding-after-composing), since 250 ms of frames would stall a decoder. One frame holds no more than a picture that waits to be drawn, and is enough:
the median from due to drawn fell from 33 to 40 ms to 16 to 21, and the 99th percentile from about 120 ms to about 32.

**Even redraws.** Much of the stall was no lateness. A picture whose time fell near a redraw caught it or missed it by turns, and so stood for one redraw or for three. Now it keeps the last picture's lag unless that is 4 ms wrong.

**No picture has a chain in it.** A trace of one core showed a chain, begun for a tile that the drag then passed, holding its picture for 100 ms, while low levels of the next tiles took as long as the level that was wanted.
Now a picture takes only tracks whose decoders have caught up. The others are fed outside it, on one core a unit at a time, so that the next unit always goes to where the view is.
That row's bare share was worse. One cause was a tile that caught up with a better level which had just stopped, and not with the one being sent. That is mended, and has not been measured again.

## What is left

- **One core misses 90% of drags.** At the top level Chromium needed 115% of a core: 53 to decode, 26 for packets, 12 to feed decoders and copy frames, and the rest for the page. At the middle level a chain had up to 27 frames of 1.2 megapixels, at 4.5 ms each and 15 for the keyframe.
  A focus has two or three. We thought that only shorter chains, or hardware, could mend that, and [were wrong](#a-level-that-fits-only-at-rest).
- **A wrong turn.** We capped the owed level by a camera's uplink of 64 Mbit/s, to judge the middle level. That changes what the camera sends. The figures above instead judge the stored history again with such an uplink written into it.
- **No valid run of 500 turns.** Fourteen browsers on a machine whose host gave it twelve cores' worth made void runs: 3% of 523 turns by WebTransport and 6% by WebSocket, beside the native viewer's 55%. Fourteen Firefoxes there never finished, for a cause that was not found; two do on another machine.
  So the scenarios have six viewers, for longer.

## Tiles that join late

The first valid figure had 1,114 turns, on three fresh seeds: 67.6% in time for the native viewer, and 64.3% for Chromium by WebTransport.
Judging one run both as composed and as drawn showed which turns decoding lost. A relay aims a new chain at a frame's due time, so its end comes just before that. The picture waited 8 ms for the tile, left without it,
and then waited 19 ms more for its redraw.

Now a picture waits for no new tile, and a tile joins it on the page until it is drawn. That also takes in units that arrive just after their frame is due.
On 756 turns of three other seeds Chromium was then 1.5 points behind the native viewer, where it had been 3.3. The relay changed in between too, and one run differs from the next by more than that.

## A phone is flooded

At the middle level one core is 79% busy: 35 to decode, 21 for packets, 11 to feed the decoders and 12 for the page. A packet costs Chromium about 150 µs.
On a link of 100 Mbit/s each drag was sent 1.2 to 2 MB, of which 0.4 were shown, so packets took the whole core just when it had chains to decode.
The same 46 drags on a link of 20 Mbit/s had a median of 217 ms in place of 306. So a device that limits its levels is no longer sent tiles that a drag only passes.

With that, 41% of those drags were in time in place of 13%, and the median was 175 ms. With the level left to the player it was 42% of 85.
A later build, with the hall encoded anew from 65 frames and not 129, had only 19% of those 85, and 14% of 98 on a quiet machine and a fresh seed. Its devices spent longer at the top level, and its chains still had up to 20 frames.
[The level that it kept](#a-level-that-fits-only-at-rest) made the difference, and so did the load on the host.

A keyframe takes about 20 ms whether or not its decoder was configured anew, so matching spare decoders by size was not built.

## A level that fits only at rest

On the same 44 drags, 27% were in time with the level left to the player, and 89% with the middle level forced. The player was not settling at all. Its load is the time to decode a picture, and
since no picture has a chain in it any more, turns had vanished from that. At the top level it was about 0.6, under the cut of 0.8, while the core was 83% busy. The relay's rules for slow devices then never applied either.

**What a core can do.** After a stop there are about 135 ms for decoding, once the frame interval and the redraw are taken off. The page, the resting tiles and their packets take about half of that.
A chain of the middle level takes about 35 ms to decode, and its 130 kB take 15 ms as packets. So about one chain fits after the stop, and the other two must be done during the drag. Any that is sent for nothing takes the place of one.

| How the player knows | Result |
|---|---|
| Cut the top level at a load of 0.4 | One core left it within 2 s. But two cores with recorded heads reach 0.43, and turn well at the top level |
| Count the time of chains as load | Sampled only: the middle level's worst turns come too near the top level's mean |
| **Count the pictures that lack a tile in view whose chain has arrived** | 300 to 900 ms for each drag on one core. On two cores with recorded heads it is 170 at most, as the viewer joins, and then 33 |

Only the top level is cut by that. The middle one is 5 dB above the low, which is more than a quick turn is worth.

A trace then showed the relay sending a low chain beside the middle one, and three tiles beyond the stop: 400 kB in 80 ms. Each row is six viewers for 70 s on a quiet machine, about 130 drags a seed, with all rows side by side.

| | Drags in time, by seed | Stall, ms a minute | Gbit |
|---|---|---|---|
| The new cut | 85.5, 89.0, 89.8% | 137, 120, 105 | 2.5 |
| And a slow device shows no tiles that a drag passes while chains wait, nor prepares any at rest (14fc1d66) | 80.9, 88.2% | 86, 145 | 2.5 |
| **The new cut, and the relay sends one level, by a forecast of 120 ms and not 350** | 92.4, 95.6% | 47, 52 | 1.9 |
| All three | 90.1, 94.9, 91.3% | 197, 150, 64 | 2.1 |

These seeds also chose among the rows. The relay's two changes were not measured apart. They were afterwards confined to links with twice the whole sphere's rate, since a thin link needs the long forecast. This link has over six times that rate.
Leaving tiles out had looked good on an overloaded host, with 60% against 43%. A link of 25 Mbit/s, which stood in for pacing the packets, gained nothing there: 48% against 46%.
With recorded heads on `swing`'s links, one run of 131 turns had 72.5% in Chromium beside the native viewer's 75.2%, and the same share of sharp time.

## Firefox's stall

Pictures were composed 55 to 117 ms late every 5.1 s, and at no other time. Firefox's own log (`JS_GC_PROFILE`) shows a shrinking collection of each worker at those moments, which is not incremental.
It takes 20 to 50 ms in the network's worker, and a second one follows it. Each datagram leaves several of the browser's objects behind, and a page can neither avoid those nor choose the time. Nothing was changed.
