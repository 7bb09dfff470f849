# TCP as a main path

## The problem

Many sites allow only TCP 443. On `swing`'s links, 28% of a WebSocket viewer's turns were sharp in time, and 97% of a QUIC viewer's. Our congestion control ran above
TCP's and misread it, and two HTTP threads carried all WebSockets, unseen by admission.

## The design

- **Each WebSocket moves to its shard** once it is open, so it scales and is counted as other viewers are.
- **The feed's control is the only loop.** The socket gets BBR, which is started anew whenever it leaves its first phase, and every 5 s. So it allows about three times the
  measured rate, and never pauses for 200 ms. Each packet is a TLS record of its own, so that arrival times still show the link's rate.
- **The sender knows of repairs.** It takes no times from packets that TCP has held up.
- **The socket's backlog closes the window.** During a repair a viewer reports nothing new, but `TCP_INFO` shows the queue and the unsent bytes.
- **A viewer allows for one repair** before it suspects its relay.

Taking the rate from `TCP_INFO` alone was not built. Behind a proxy that ends TLS, as in `serve` and in many firms, it describes only the first leg.

## What each change gains

Each row is one run of `bench`: 30 viewers on `swing`'s first call and links, two relays, 45 s and about 600 turns, with two runs on four cores. A point of turns is noise, and
so is a difference of 50 in stall. The seed is the one that was tuned on. The sender's model of the link was replaced between the two tables.

| With the earlier model | Turns in time | Stall, ms/min | Longest freeze, ms | Needless moves |
|---|---|---|---|---|
| QUIC | 97.3% | 8 | 80 | |
| WebSocket as it was (void: the driver was 6 ms late) | 27.6% | 625 | 373 | |
| On the shard, with BBR restarted and a record for each packet | 57.5% | 682 | 461 | 41 |
| That, and the viewer's patience | 60.6% | 724 | 439 | 10 |
| The sender knows of repairs, without that patience | 91.6% | 201 | 236 | 8 |
| The same, with BBR left to itself | 82.1% | 427 | 327 | 8 |

| With the present model | Turns in time | Stall, ms/min | Longest freeze, ms | Needless moves |
|---|---|---|---|---|
| QUIC | 98.2% | 8 | 85 | 2 |
| The sender knows nothing of TCP | 65.7% | 3,873 | 1,056 | 53 |
| It knows only of repairs that take a round trip | 93.9% | 455 | 773 | 6 |
| Also of those that follow closely, but not of the backlog | 96.0% | 275 | 486 | 1 |
| And of the backlog | 96.2% | 160 | 234 | 0 |
| That, without a cap on TCP's pacing after an overflow | 95.5% | 109 | 234 | 2 |
| That, without sending on through a repair's silence | 95.5% | 110 | 234 | 1 |
| That, with CUBIC | 40.2% | 1 | 115 | 0 |

The cap (commit 2d50e0b7) and the sending through silence gained nothing that could be told from noise, and were removed. On a fresh seed, what remains has 97.5% of turns
in time and a stall of 64, against 98.7% and 5 by QUIC. Through `serve`'s proxy it has 96.7% and 96.

## What failed

The first rule took a repair to last a round trip. After a link falls and overflows, repairs follow each other within milliseconds. Their packets then raised the estimate from 3 to
114 Mbit/s, and the feed wrote 250 kB that TCP had to deliver before any more of the base.

## What was missed at first

A light viewer costs 1.4 to 1.5 times a QUIC viewer: 507 and 557 viewers for each core, against 747 and 783. That counts the relays' processes, and so leaves out the kernel's work on
acknowledgements, which runs in the shaper's thread. The excess is spread over a system call for each report, TCP's sending, and the TLS and WebSocket libraries.

Those two runs had 1,200 viewers of `tour-tcp` with three relays of one shard, all on eight cores, and both were void, with the driver 6 ms late. The relays admitted 847 and 906, and
every QUIC viewer. Only 79% and 63% of turns were in time, against 92% and 94%. The killed relay froze nobody for over 234 ms, but one run had a freeze of 899 ms at another moment.
`tour-tcp` has not been run at its full size.

## A model of TCP

With real footage the loss was far greater than with the synthetic source, whose turns have time to spare. Chromium had 57.3% of 1,114 turns in time by WebSocket, and the native viewer by QUIC 67.6%.
We suspected the browser, but a native viewer by WebSocket lost eight of those ten points.

Runs of real TCP were too few and too noisy to compare designs, so `sim` got a model: in-order delivery, RACK, a timeout, and a window only during a repair. It was written from one trace of `TCP_INFO`, and not tuned.
On the 8K hall and `swing`'s links it gave 65.0% of 3,040 turns, a stall of 92 and a flicker of 9.8. Real TCP gave 65.6% of 637, 103 and 10.2.

## Sending through a repair

A repair silences the viewer's feedback, and the sender took that for a queue. The socket's backlog stopped it as well, since the smoothed round trip always holds the queue of one burst.
So the link idled for a round trip after every loss: 7% of its time. Mending either cause alone gains little, which is why the first attempt above showed nothing.

Each row is one simulated run of 150 viewers on the hall, with the seed that was tuned on. Half a point is noise, and so is 20 in stall.

| | Turns in time | Stall, ms/min | Gbit | Longest freeze, ms |
|---|---|---|---|---|
| QUIC | 71.9% | 5 | 73.1 | 160 |
| WebSocket as it was | 65.0% | 92 | 68.4 | 234 |
| The socket's queue is ignored | 66.4% | 108 | 69.1 | 234 |
| Silence is excused for 2.5 round trips | 66.5% | 97 | 69.2 | 325 |
| Both | 70.1% | 67 | 71.7 | 214 |
| Both, but only after six packets' time of silence | 70.7% | 108 | 71.9 | 614 |
| The queue is ignored, and only packets that the socket counts as held are excused | 69.4% | 96 | 71.4 | 234 |
| That, with tiles planned to arrive 0.4 round trips earlier | 69.4% | 86 | 71.5 | 376 |
| Four connections, a burst on each in turn | 68.1% | 119 | 72.3 | 328 |
| Four connections, a packet on each in turn | 69.7% | 72 | 71.9 | 234 |

- **Excusing silence blindly** needs no socket, so it works behind any proxy. But when a link falls during a repair, the feed writes on at the old rate, and TCP must deliver all of that. It froze viewers for over 500 ms, on thin links too.
- **Several connections** were the design that we expected to win, since a loss holds up only one. They gain no more, even on top of the others, and need four times the sockets. They were tried in the model only.
  They remain the one known answer to a kernel without BBR, where a loss of 0.2% holds one connection to about 8 Mbit/s at 40 ms.
- **Chosen: the socket's count of held packets.** If fewer have crossed than should have, the link is taken to be slower by that much, and the socket's queue counts once it is longer than a burst.

Falls are what a wrong rule pays for, so the choice was made on links that change every 1 to 2 s.

| | Turns in time | Stall, ms/min | Longest freeze, ms |
|---|---|---|---|
| QUIC | 68.8% | 17 | 176 |
| WebSocket as it was | 61.1% | 172 | 275 |
| Held packets are counted, and all of the queue | 62.9% | 185 | 234 |
| The queue only beyond 1 to 2 bursts: four runs, on two seeds | 65.8 to 66.9% | 161 to 201 | 234 to 870 |
| **And the link's slowness:** five runs | 65.5 to 66.9% | 150 to 181 | 234 to 452 |

Real TCP agreed: 65.6% of 637 turns before and 70.6% after (a void run, with the driver 6.7 ms late), beside 73.7% for simulated QUIC.
On `tour-tcp`'s thin links it changes nothing: 90 to 91% against QUIC's 95%. Few packets are lost there.

**Behind a proxy** the relay's socket knows nothing of the link. So `serve`'s proxy passes its own socket's state on, in a frame between the viewer's. Other proxies get the old behaviour.
Through `serve`, real TCP then had 68.8% of 637 turns in time, and directly 70.5%. Both runs were at or over the limit for the driver's lateness.

**The stall stays.** Nearly all of it follows a fall to a fifth of the rate or less. What was under way then takes longer than the playout delay, and TCP can drop none of it.
More head start for the base (90 ms a minute), shorter bursts (100) and more probes (105) did not help.

## Cost, and the full tour

Frames now go from one shared buffer straight into TLS. The driver's links and viewers share a thread that wakes at most every 250 µs. That also spares the relay much waking of the TUN device's reader, which was 13% of its time, and no cost of a real network.
With 250 light viewers on one shard, in the dev profile, a viewer by WebSocket cost 1.24 times one by QUIC with the new driver alone. With both changes it cost 1.13 and 1.29 times, so the buffer's own gain is within the noise. One of those runs had a freeze of 553 ms, with no fault.

**`tour-tcp` had no valid run with real TCP.** On 32 cores, with five shards a relay, the old driver's 22 threads were 6.5 ms late at p99, with 1,329 viewers refused. The new one's 16 threads were 68 and 104 ms late, with all 6,000 admitted, and once ran out of files.
All three had over a thousand freezes. The same tour by QUIC is valid, with none.

## The freezes were the driver's

That driver took 4.5 ms of CPU for each viewer and second, so 6,000 needed 27 cores. It ran a viewer at every packet and timer, each time out of the cache. Once it was late, its viewers met real silence, dialled again, and made it later.
The relay also copied its HTTP router for each connection, which made those dials dear, and has been mended.

Now a viewer by TCP [runs on its link's time](load-driver.md), as one by QUIC does. The kernel answers a segment inside the call that delivers it, so its acknowledgements can be given the link's time too.
Only the timers of the viewer's own TCP are off, by up to a one-way delay. The relay's TCP sees the modelled link as before. With 600 viewers the driver took 2.9 ms, and was 0.7 ms late at p99 in place of 5.4. Turns were 91.9% against 90.6%.
Lateness now means what it does by QUIC: that of the packets which the relays get. Two thirds of what is left is the kernel, with no function over a tenth.
A TCP in user space would halve that, and was not built, since the viewer would no longer have a real one.

| On 32 quiet cores | Driver late at p99, ms | Admitted | Longest freeze at the kill, ms | Freezes in the whole run, and the longest | Turns in time |
|---|---|---|---|---|---|
| `failover-tcp`, seed 32 | 0.7 | 4,000 | 234 | 2, 754 ms | 87.3% |
| The same, seed 33 | 0.7 | 4,000 | 234 | 0, 362 ms | 87.5% |
| `tour-tcp` with four shards and 20 threads | 23: void | 5,601 | 429 | 2, 723 ms | 76.9% |
| With five shards and 18 threads | 80: void | 6,000 | 642 | 4, 818 ms | 81.6% |

The histories were not kept, so it is not known whether the two freezes of the first row followed a fall of the link. `sim` has none on that seed.
[The guide](../docs/guide/browser.md#many-viewers-by-websocket) has the cost, which is now valid and just misses 1.3. Sending and receiving are 45% of a shard's time.
