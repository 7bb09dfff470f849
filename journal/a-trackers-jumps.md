# A tracker's jumps

**Problem.** Head trackers make jumps of a single sample, which either come back or stay. The forecast had never seen one.
The 150 minutes of recorded heads that we tune on have none: their worst step is a stale sample and then a double one, of 7 degrees.

**Method.** We added a jump of 10 to 170 degrees of yaw to those traces every 2 to 10 s, which is far more often than a good tracker makes them. In one copy it comes back with the next sample, and in the other it stays.
The simulator reads between samples, so a viewer sees most jumps in two parts.

## What a jump did

- **The forecast** took it for a turn of thousands of degrees a second, and looked far beyond it for two or three reports. The viewer smooths the velocity that it reports, which drew that out. The mean velocities then kept it for a second.
- **The viewer counted as jumpy** for six seconds, and so was sent tiles all round the horizon. That was most of the loss.
- **The crowd** got a vote. One is not enough for a target, but trackers that glitch together gave one.

## Decided

`gaze/jumps.rs` keeps what was known of a view when it gains over 300 degrees a second in one sample. If the movement is over within 60 ms, it was a jump, and that knowledge is put back.
A gain of over 1,500 is taken for a jump at once, and believed only if it lasts. A drag or a fling also starts suddenly, so anything slower counts as a turn from its first sample.
This is in the relay, so it serves old players too and adds nothing to the player's size.

These are simulated on `lean`, with seeds 101 and 102 and nothing else changed. Cells are turns in time and viewport PSNR.

| | Jumps that come back | Jumps that stay | Flings | Drags |
|---|---|---|---|---|
| Before | 93.5%, 32.92 dB | 87.0, 32.73 | 88.2, 32.14 | 84.9, 32.21 |
| Jumps are taken out | 94.8, 33.29 | 87.1, 33.09 | 89.0, 32.13 | 84.9, 32.21 |
| **And the new view counts as after a fast turn** | 95.1, 33.30 | 86.7, 33.07 | 87.8, 32.13 | 84.9, 32.21 |
| And the viewer counts as jumpy | 93.3, 32.96 | 86.6, 32.75 | 87.7, 32.14 | 84.9, 32.21 |
| No sudden movement is believed | 95.0, 33.31 | 87.4, 33.08 | 75.2, 31.94 | 77.6, 32.13 |

The second and third rows differ by noise. We kept the third, since a view that has jumped is as new to the eye as one that has turned.
The last row's draft never came to believe a movement, however long it lasted, so it overstates what waiting for two samples would cost.

On the hall's `swing`, with fresh seeds 2001 to 2003, the new encoder and [the new prices](prices-for-turns.md):

| | The planner of a322ce73 | Now |
|---|---|---|
| Jumps that come back | 97.0%, 37.12 dB, 12.06 Mbit/s | 97.4, 37.62, 11.82 |
| Jumps that stay | 90.7, 36.84, 12.08 | 90.6, 37.33, 11.80 |

**A wrong guess:** that a jump which stays would be sharp sooner, once the forecast no longer overshot. The picture gains half a dB, but no more turns are in time.
Such a turn gives no warning, so it is [the case without a forecast](where-a-turns-time-goes.md#the-stages), and waits for a round trip and its chains.
