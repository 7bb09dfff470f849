# What a picture is, and where an input ends

## Pictures

**Problem.** A message with a new timestamp was a picture, unless it was side data in FLV. So 20 delimiters, filler units or parameter sets a second made a camera of 30 frames/s
one of 50, which was then thinned to 25 in silence. The first fix had excepted only the one kind of unit that had been reported.

**Rule.** A picture begins at a first slice of the base layer, and nowhere else. Parameter sets and side data wait for the next picture, and all other units are dropped.

For MPEG-TS that could not be done packet by packet, since a PES packet may hold any part of the stream. It is now read as one stream of units, and put in new packets.
Matroska, as for FLV, would have needed every codec of sound framed anew, and a second stored format. Each picture begins with a packet that has only its timestamps and a delimiter,
so ffmpeg's parser lets go of a picture when the next begins, and not a frame later. From the push to a native viewer, 1280 wide, the median was 284 ms by SRT and 285 by RTMP,
against 356 by SRT with fd232922. Those three ran once, side by side on an overloaded machine.

The two fields of an interlaced picture still count twice if each has a timestamp. No encoder at hand makes such a stream.

## A camera that slows down

From 50 to 25 frames/s, every second picture was 20 ms later than the count, which was within the tolerance. The two then seemed 20 ms apart, and a fixed spacing left one out.

| Change | Gain by itself |
|---|---|
| A high rate may fall, after 24 even steps | All pictures from then on, and a take of 30 for a fall from 50 to 30. Twelve were still lost at the step |
| A picture that is most of a step late leaves a gap | None is lost at the step |
| Thinning by a token bucket | It filled most frames, but after a gap its phase lay on a picture, and it chose unevenly. Not kept |
| Thinning to the first picture in each frame's time | A camera that skips pictures leaves no frame empty |

## Inputs that break off

Two of ffmpeg's phrases were taken for a cut, so half a file of Matroska, AVI, FLV or MPEG-TS was a success. What was decoded is now compared with the stated duration.
That alone fails whole files whose longest track is not played, and misses AVI, whose duration ffmpeg scales to the file's size. So in doubt ffprobe reads the packets of all tracks.
Adding the longest step to the last picture hid the loss of a tenth of an MP4 with B-frames, so the usual step is taken. The phrases stay for cuts that are too short to show.

## Sound that cannot be put in step

Random trials give a camera one fault, and ask that sound is in step or that something is named within 6 s. Of 3,000, 336 were out of step and 63 of those in silence.
58 were jumps of 40 to 100 ms that passed for losses, which are now named. Three were slow clocks, which are now named at a lag of 1 s and not of 4.
In 30,000 trials what remained silent was a slow clock below that lag, and a tick as long as a packet from the first packet on, which is a constant offset. Neither differs from a right camera.

A click at a move between tilers came from places that are rounded differently, and a crossfade of 10 ms ends it. Voices at a move, and those in an old recording's stall, were not worked on.
