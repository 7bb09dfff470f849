# SRT on a bad link

**Problem.** A gap was given up after a fixed 120 ms. At a round trip of 160 ms and 1% of loss every repair came and was thrown away, and 16 of 118 pictures were wrong.
Nothing counted them: the decoder conceals a loss and gives a picture all the same. A path that dropped large packets was blamed on the bitrate.
On an uplink that swings, ffmpeg's concealment also put a 4K stream 14 s behind.

## How long to wait

Packets in order never wait here, so a long wait costs nothing until a repair fails. A gap is awaited for ten round trips since its last repair, between the
negotiated latency and 5 s, and silence does not count. The handshake does not allow the sender to drop late packets, so the receiver alone decides.
In the simulation of `path_tests.rs`, no packet is lost from 2 to 700 ms with 1 to 10% of loss each way, and one that is repaired at once waits one round trip.

## A link that is full

libsrt sent 8 Mbit/s, 1280 wide, for 40 s through a router whose `tbf` had a queue of 200 ms, and changed every 2 s between 0.6 and 2 times that rate.
Each ran once, on four cores of a machine with a load of about 50, so the delays are rough. They run from the push to a native viewer.

| | Median delay | Longest freeze | Dropped by the router | Pictures |
|---|---|---|---|---|
| RTMP | 1.56 s | 0.25 s | 554 | Whole |
| SRT of fd232922 | 0.86 s | 0.19 s | 12,416 | About a tenth of the bytes never came, in silence |
| Waiting for repairs (788a4dc2) | 4.78 s | 2.96 s | 49,364 | Whole |
| **Waiting, with a flow window** | 1.66 s | 0.24 s | 3,433 | Whole |

Waiting alone was worse than expected. The sender goes on at its full rate, so each repair is lost as often as any packet, and the oldest gap needs many tries.
But libsrt keeps to the free buffer that each ACK states, which makes that a congestion window. It closes when over a tenth of the packets are lost while the
round trip shows a queue, so random loss on a long path does not slow a camera.

The choice is whole pictures at RTMP's delay over damaged ones 0.8 s sooner. What was filmed cannot be replaced.

**A wrong turn.** The first version announced periodic NAKs (`NAKREPORT`), so that the sender would not repeat all that is unacknowledged. By reading libsrt's
behaviour, a sender that has lost its whole window then waits for ever, since no later packet shows the gap. An ACK every 10 ms while a gap waits keeps its timer quiet instead.

**Concealment** is now `-ec favor_inter`, which copies from the picture before. An earlier measurement of 4K on such an uplink gave 5.5 s without it and 0.8 s with it. It was not measured again.

## Counting the damage

| Option | |
|---|---|
| Count at the receiver | It knows packets and not pictures, and its front may not be the tiler |
| Read ffmpeg's complaints | It had none about the losses above |
| **Count in the demuxer** | It serves files and pipes too, and the count travels with the stream into the recording |

The continuity counter shows a loss of under 16 packets. For a longer one the receiver puts in null packets with the error flag. Every picture counts from the loss to the next
keyframe, and whole missing ones by their timestamps. That is an upper bound, since a damaged picture may be one that no other refers to. Pictures that are lost at the very end of a stream are
not counted, but `problem` names their packets.
