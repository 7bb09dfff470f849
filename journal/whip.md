# WHIP: no new port, true timestamps, and a sender that is told of a fall

## The problem

A USB 360 camera needed a bridge of ffmpeg to get in, and no pushed stream could follow its uplink. On a link that stepped between 2 and 8 Mbit/s, viewers of RTMP and SRT saw 76 to 87% of the frames, with freezes of up to 1.2 s.

## The library and the ports

str0m does no I/O, so a session runs in virtual time in tests and in the fuzzer. Its crypto is aws-lc-rs, which was built already. No other library was tried.

| Where it listens | Verdict |
|---|---|
| Ports of its own, as MediaMTX has | Not built. Every firewall needs two more rules, and two ingests on one host that name their ports would clash |
| The ingest's HTTP port | Not built. Strangers would share its 64 places with the pool's links |
| **HTTP on the ports of RTMP, and media on that of SRT** | Chosen. The first byte tells the former apart. SRT's connections keep their packets, and the rest is sorted by ICE's user name and then by source |

It enters the log as FLV, so the spool and the pool's links keep their formats. Two tags of our own say that the timestamps are true, and where pictures were lost.

## The clock

The [counting clock](one-clock.md) holds a packet for up to 1.2 s when its timestamp leaves the count, and a browser skips pictures whenever it is short. So WHIP has a clock that believes timestamps, and never waits after the first 0.19 s.

It still puts pictures a whole number of frames apart, since a stream is divided between tilers half a frame after a picture, and a webcam's can be closer than that.
**A wrong guess:** that was blamed for a picture which the browser's test missed at a tiler's death, in about one run of four. In both runs whose logs were kept, the test had exported before the dead tiler's backlog was saved. It now drains the ingests first.

Sound and pictures begin at their arrival, since the first sender report takes seconds, and the early track is then slowed by 1.5%. From ffmpeg 9, a flash and a beep were 3 ms apart in the export.

## A swinging uplink

Chromium sent a park at 1920x960 through a queue of 200 ms, at 8, 2, 6, 3, 8, 4, 2 and 7 Mbit/s for 6 s each. Each row is one run on four shared cores, and adds to the one before.

| Change | Pictures shown | Median, ms | 95th percentile, ms | Longest freeze, ms |
|---|---|---|---|---|
| The jitter buffer of RTMP, and str0m's own patience (two runs) | 96.2%, 94.5% | 587, 640 | 1,619, 1,561 | 1,000, 1,063 |
| Catching up, and giving a packet up after ten pictures | 97.5% | 378 | 509 | 800 |
| A ceiling by REMB, and sound in packets of 10 ms | 99.9% | 326 | 414 | 346 |

The two changes of each row were not measured apart.

**Catching up.** RTMP's buffer keeps the delay of its latest frame for 10 s, which suits a camera that bursts. A browser is late only for a moment. Its delay now covers nine frames in ten, up to 100 ms, and later frames catch up at 1.5 times their speed.

**The ceiling.** With transport feedback alone, a fall from 8 to 2 lost packets for a quarter of a second or more. str0m then waited 0.8 s for repairs that the full link dropped too, and the browser sank to a few hundred kbit/s.
While packets queue they arrive at the link's rate, so the ingest measures that over 50 ms and sends 80% of it as a limit. No packet was lost after that in either of two runs.

**The first size.** A take is as wide as its first picture, and Chromium begins small at 300 kbit/s. The page has it begin at 2 Mbit/s, and keep its size for one picture. Later changes then stay in the take.

## Not solved

- A clean link gave 292 and 331 ms under loads of 60 and 110, where the aim is 250. It has not been measured on a quiet machine.
- The browser sends 2.4 Mbit/s on a link whose mean is 5, since it rises by 8% a second. Only an estimator of our own, without transport feedback, could change that.
- str0m asks only for the last 100 packets, which at 26 Mbit/s is 37 ms. So a 4K stream on a long lossy path is repaired by keyframes. No path with a delay of its own was measured.
- Keyframes are asked for every 4 s, for the sake of another tiler, and each is 50 to 150 ms late on a link of 8 Mbit/s. Asking only when a tiler is lost was not built.
- The fuzz target `whip` compiles, and has not been run.
