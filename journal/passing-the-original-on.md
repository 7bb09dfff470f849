# Passing the camera's own stream on

**Problem.** Tiles are coded again from a picture that the camera has compressed already. From a thin camera they cost a viewer more than the whole stream would, and show less.
The aim for a 4K camera of 8 Mbit/s and a viewer on 25 was at most 1.1 times the camera's bytes, at 45 dB or more against its picture. [Letting the levels follow the camera](camera-bitrate.md) met the bytes, and reached 36 dB.

**Decided.** The camera's H.264 travels as one more track, the *original*. A viewer joins on tiles, changes over at a keyframe if its link and its decoder carry the stream, and is back on tiles when it would be late.
It wins for thin cameras on steady links, and loses for rich cameras and on links that keep falling, so each feed chooses by itself. [The guide](../docs/guide/publishing.md#the-cameras-own-stream) has the conditions.

## The cameras

Each is two seconds of a clip and the same backwards, so that its own stream can loop:

```sh
ffmpeg -i steep.mp4 -filter_complex 'trim=end_frame=60,split[a][b];[b]reverse[r];[a][r]concat,setpts=N/30/TB' \
  -r 30 -c:v libx264 -preset veryfast -bf 0 -g 60 -sc_threshold 0 -b:v 9900k -maxrate 9900k -bufsize 9900k camera.flv
panorelay footage prepare camera camera.flv --loop
```

x264 gives a fifth less than it is asked for over so short a clip, and the table has the true rates. A keyframe is 0.37 s of the stream in the first row, and 0.5 to 0.75 s on the tripod.
These are simulated, on seed 601, with 16 viewers with recorded heads, a loss of 0.2% and the planner of [priced tiles](pricing-tiles.md). The original has no error against the camera's picture, and the judge counts it as 48.13 dB.

| Camera | Its Mbit/s | Link | Tiles: Mbit/s | Over the camera | dB | Original: Mbit/s | Over the camera | Frames that showed it | Age, ms: tiles, original |
|---|---|---|---|---|---|---|---|---|---|
| `steep`, 3840 wide | 7.93 | 25 | 6.77 | 0.85 | 37.5 | 8.04 | 1.01 | 100% | 222, 271 |
| The same | 7.93 | 3 to 25, swinging | 5.91 | 0.75 | 37.3 | 5.95 | 0.75 | 4% | 269, 271 |
| The same | 3.18 | 25 | 6.08 | 1.91 | 35.7 | 3.26 | 1.03 | 100% | 220, 217 |
| The same | 12.35 | 50 | 9.55 | 0.77 | 39.4 | 11.53 | 0.93 | 59% | 237, 258 |
| `cliff`, 2560 | 3.56 | 14 | 3.39 | 0.95 | 41.3 | 3.62 | 1.02 | 100% | 211, 258 |
| `park`, 1920 | 1.48 | 5 | 2.23 | 1.51 | 41.5 | 1.53 | 1.03 | 96% | 235, 271 |
| The tripod, 1920 | 0.74 | 10 | 1.77 | 2.40 | 51.3 | 0.76 | 1.03 | 100% | 212, 223 |
| The same | 2.44 | 25 | 2.18 | 0.89 | 51.7 | 2.47 | 1.01 | 100% | 208, 227 |

So the aim holds, at 1.01 times. In the first row 99.8% of turns are in time, where tiles have none: on that link the rival has 44 dB.
On a moving camera tiles never come near 45 dB. On a fixed one they do, and only the bytes differ.

**The price** is up to 50 ms of age, since the playout delay must hold a keyframe, and up to 1.2 times the bytes of tiles. Tiles cost a viewer on an ample link 0.6 times the whole top level, so the original is used up to 0.8 times that level.
The fourth row had keyframes of 600 kB on an uplink of 53 Mbit/s. They reached the relay late, and viewers stalled for 186 ms a minute. A camera now offers the stream only if a keyframe crosses in 120 ms.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Where does it enter? | At the next keyframe | A chain of 2 s is 2 MB, which takes a link of 25 Mbit/s a second to catch up with. So no cache keeps its chains, and no trunk opens with one |
| Its number? | 770, outside the take's tracks | Every table and check that is not told of it refuses it, so no recorder or stored format has changed. As a last tile it would have been recorded |
| Who offers it? | The track catalog | A stream can gain B-frames or be thinned in mid-take |
| When does it flow? | While `watched` names it | That list goes upstream already, so no message is new |
| How does the playout delay grow? | One byte of a keyframe goes ahead, and tells its size | Sending tiles and the original together for a while would double the bytes on the very link that is in doubt |
| A late frame? | The last picture stays for up to 130 ms | Showing the base makes the whole view flash. On a swinging link that was a flicker of 4.0 a minute and no stall. Waiting has 1.2, and 89 ms of stall |
| After a fall? | The link proves itself for 12 s, and twice as long each time | With a plain backoff of 10 s, a 6 Mbit/s camera on a swinging link showed it for 27% of frames, with that flicker and stall, where tiles have 0.2 and none. Now it is 12%, 0.6 and 50 ms |
| At a failover? | Tiles, and a change-over as for a newcomer | It is the one way that is tested for every fault. With a killed edge, 94% of 32 s were still the original, and the longest gap was 131 ms, for 94 with tiles |
| B-frames? | Such a stream is tiled | A unit is one frame whose parent is earlier. Browsers' decoders would also hold pictures back for longer than the playout allows |
| HEVC? | Tiled | Only some browsers decode it, so a viewer would have to name its codecs. Nothing else is in the way |

## Hard cases

`park` at 1.48 Mbit/s, recorded, on seed 103. Each pair is with the original allowed, and with tiles alone. No promise was broken, nor by a paused, isolated or drained relay.

| Case | Frames that showed it | Mbit/s | Flicker a minute | Stall, ms a minute |
|---|---|---|---|---|
| A loss of 3% | 100% | 1.50, 3.06 | 0.0, 0.1 | 3, 0 |
| A policer | 96% | 1.56, 3.03 | 0.2, 0.1 | 11, 0 |
| A swinging uplink | 69% | 2.08, 3.12 | 0.1, 0.1 | 3, 0 |
| The shortest playout delay | 98% | 1.53, 3.02 | 0.1, 1.6 | 79, 0 |
| An RTT of 150 to 250 ms | 75% | 1.93, 3.08 | 1.4, 0.1 | 178, 0 |
| Eight viewers on a link of 25 Mbit/s | 58% | 2.13, 2.76 | 3.7, 0.4 | 202, 0 |
| Relays that are short of egress | 20% | 1.52, 1.72 | 5.9, 3.9 | 40, 0 |

All viewers get a keyframe at the same moment, which is why the last two are worst. Giving up once short waits add up to 150 ms took their stalls from 233 and 82, and that of far viewers from 210.
Giving up at a lateness of 50 ms, not 100, cured more of that, but took the stream from viewers on 19 to 25 Mbit/s for a seventh of the time and quadrupled their stalls.

So a viewer now changes over only if it has most of its link to itself. With that and [the planner of courses](courses.md), those who share a link stay on tiles and have no stall, and those behind a policer show the original for 71% of frames.
Counting a keyframe's time at the viewer's share of its relay did not help the short relays (22%, a flicker of 5.1 and 49 ms).

## The archive

It has tiles, since replays and exports are made of those. The 4K camera of 7.93 Mbit/s takes 1.40 times its bytes in the base and the top level, and 1.62 with the low level that replays need.
A thinner camera takes far more: 3.3 times at 3.18 Mbit/s, and 2.5 times for `park`, in the base and the top level. Recording the original would make that 1.0 and lose nothing.
That needs a new stored format, and tiling for each replay, and was not built.

## Wrong guesses

- That a link's estimate must be *measured* first. That takes 100 ms of busy time, which a thin stream never has on a fast link, so no real viewer on a local network changed over. The simulator's links were too slow to show it.
- That the delay must hold a keyframe and a retransmission. No viewer on three times the camera's bitrate then qualified.
