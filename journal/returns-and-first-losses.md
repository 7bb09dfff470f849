# What an outage leaves behind, and what a first loss costs

**The problem.** Two trials froze viewers after a client's own outage, and far viewers failed `join` with real processes but not in the simulator.
We first suspected congestion control, since its changes had tipped both trials. They had only moved the timing.

## Returns from an outage

| Trial | What the trace showed | Now |
|---|---|---|
| 5088000236, 817 ms | The link had held a standby's heartbeat for 11 s, and that relay had died since. The heartbeat made it ready, and became its only sample of the RTT. The viewer waited 430 ms for it before it dialled | After a silence of `failover.failure_timeout`, answers to reports that are older than that are ignored |
| 5000820025, 850 ms | Five of a camera's dials to one relay opened at the end of its outage. The relay keeps four, and closed the first, which the camera had just made its home | When one dial opens, the others to that host are closed |

Neither trial freezes with its outages ending at any of 23 times, 11 ms apart. Ignoring every old heartbeat would be simpler, but behind a queue of a second all of them are old.

## The first request

Of 200 real newcomers at 150 to 280 ms and 1% of loss, four took six to eight RTTs to be admitted, where two is usual. That fits one lost packet just after the handshake.
Nothing follows such a packet, so only QUIC's first timeout shows its loss, and that is three RTTs. The simulator's is half as long.

A connection now sends the first packet of its first two flights with messages twice. In one run each, the first picture less three RTTs fell from 1,330 to 851 ms at p99.
Repeating whole flights broke the limit on what a forged address can draw. A browser gains only on the relay's answer.

Keeping a second connection as a spare, or dialling again sooner, was not built: in a flash crowd either would double the admissions.
A run of ten lost packets on busy Wi-Fi still keeps a newcomer waiting for over a second. That is about one simulated newcomer in 250, and was none of 300 real ones.

## A low frame rate

The picture slows down when the buffer is nearly empty. At 15 frames/s the buffer holds four frames, and every keyframe of a fixed camera left one. That frame was held for 57 ms more,
although the next mostly came in time, so only 98.3% of phones' pictures had an even age. Not slowing while a unit is arriving gave 98.9%.
Not slowing for any gap of two frames holds the guard on three seeds.
