# Delivery: datagrams, retransmission, and parity on long paths

**Problem.** A unit is worth something only until its frame is shown, 270 ms after it could first have come, and a lost
unit spoils every frame that is predicted from it. Two questions: what carries units, and what repairs a loss.

Both rivals were built in commit `68a2d7d` and removed in the next. All figures are in virtual time, so they do not depend on
the machine.

## QUIC streams against datagrams

Real quinn, with its encryption, acknowledgements and loss detection, runs over the lab's link: 20 Mbit/s, 3 ms of
jitter, loss both ways in runs of 3. Against it runs our `Trunk`. Both get the same units in the same order: the base
first, and six middle tiles, of which three change every two seconds and enter by their chains (about 6 Mbit/s in all).
Four seeds of 55 s. At that commit: `cargo run --release --bin streams`.

Each cell has the share of frames that could be decoded in time, and then the 95th percentile of the time that a turn's
chains took. *Told* is a window set from the link's true rate and round trip, which ignores loss.

| Round trip | Loss | Datagrams | A stream a unit, told | A stream a frame, told | A stream a unit, BBR | A stream a unit, CUBIC |
|---|---|---|---|---|---|---|
| 20 ms | 0% | 100.0%, 91 | 100.0%, 89 | 100.0%, 88 | 100.0%, 91 | 100.0%, 87 |
| 20 ms | 1% | 100.0%, 101 | 100.0%, 96 | 100.0%, 107 | 100.0%, 111 | 98.8%, 301 |
| 20 ms | 3% | 99.9%, 125 | 100.0%, 124 | 100.0%, 127 | 100.0%, 128 | 0.8%, never |
| 100 ms | 0% | 100.0%, 92 | 100.0%, 89 | 100.0%, 88 | 100.0%, 87 | 100.0%, 88 |
| 100 ms | 1% | 100.0%, 178 | 100.0%, 174 | 100.0%, 177 | 100.0%, 172 | 0.0%, never |
| 100 ms | 3% | 99.5%, 279 | 99.7%, 243 | 99.8%, 243 | 99.6%, 190 | 0.0%, never |
| 300 ms | 0% | 100.0%, 91 | 100.0%, 89 | 100.0%, 88 | 100.0%, 87 | 100.0%, 88 |
| 300 ms | 1% | 88.2%, 366 | 88.1%, 385 | 88.1%, 379 | 87.6%, 373 | 0.0%, never |
| 300 ms | 3% | 64.5%, 663 | 64.5%, 627 | 63.0%, 655 | 64.5%, 548 | 20,000 streams behind |

- **Streams repair a loss as quickly as we do.** We expected blocking within a stream and QUIC's timers to cost
  something. They do not, even with one stream for a frame's tiles, since a frame needs all its parts anyway. At 3% loss
  and 100 ms or more, their slowest chains are even 8 to 115 ms quicker.
- **What sinks streams is the default congestion control.** CUBIC takes random loss for congestion and falls behind for
  good. BBR does not, on this steady link.

**Chosen: datagrams,** for reasons that this table does not show, as it is a tie:

1. The relay needs each packet's arrival time, to know the link's rate without filling it ([congestion-control.md](congestion-control.md)). QUIC's
   acknowledgements do not carry that, and a browser does not tell it for a stream.
2. Whether a lost piece is still worth sending, and ahead of what, is decided again in each burst. A stream can only be
   given a priority, or reset whole.
3. Datagrams can bypass quinn's bookkeeping (`transport.md`), and the simulator runs the real recovery with no QUIC.

Not measured: streams under the full scheduler, or on a link whose rate falls.

## Parity against resending

After every few packets of a burst, and at its end, goes one that holds their XOR. A viewer that lacks exactly one
restores it, and the relay then does not resend. The simulator carries no bytes, so parity has its true size and takes
its chances on the link, but nothing is really XORed. Parity covers the *base*, the base and *chains*, or whatever a
resend would be too *late* for. Resending stays on beneath it.

One call of 100 viewers with real heads, on links that swing between 3 and 25 Mbit/s; 45 s, seed 11, about 2,000 turns,
so a point or two is noise. Each cell has the share of turns sharp within 150 ms, the share of time that the focus was
sharp, and in bold any freezes of over 500 ms. At that commit: `TRIAL=cover=1,stride=3 panorelay sim FILE`, with `cover` from 1 to 3.

Loss in runs of 3. Groups of up to 4 packets, interleaved three ways:

| Round trip | Loss | Resending | + base | + chains | + late |
|---|---|---|---|---|---|
| 20 ms | 0% | 99.0, 99.9 | 97.6, 99.3 | 95.1, 98.5 | 96.1, 99.1 |
| 20 ms | 1% | 98.8, 99.8 | 96.9, 99.1 | 94.7, 98.2 | 95.8, 98.9 |
| 20 ms | 3% | 97.4, 99.4 | 95.8, 98.5 | 92.0, 97.1 | 93.4, 98.0 |
| 100 ms | 0% | 97.2, 99.5 | 94.7, 98.6 | 92.4, 97.5 | 91.5, 97.5 |
| 100 ms | 1% | 95.6, 99.1 | 93.3, 98.3 | 91.1, 96.9 | 90.4, 96.7 |
| 100 ms | 3% | 91.8, 98.0 | 88.3, 96.5 | 86.0, 94.9 | 84.7, 94.7 |
| 300 ms | 0% | 84.1, 95.6 | 81.1, 93.8 | 74.9, 91.0 | 65.5, 84.9 |
| 300 ms | 1% | 55.2, 83.6, **2** | 54.3, 82.7, **2** | 50.8, 80.3, **1** | 53.6, 78.1, **4** |
| 300 ms | 3% | 24.3, 59.5, **37** | 25.3, 61.1, **12** | 23.7, 59.9, **5** | 30.4, 63.1, **13** |

Scattered loss. Groups of up to 4, or 8 for *late*, not interleaved:

| Round trip | Loss | Resending | + base | + chains | + late |
|---|---|---|---|---|---|
| 100 ms | 1% | 95.1, 99.0 | 93.9, 98.7 | 93.1, 98.5 | 95.0, 99.0 |
| 100 ms | 3% | 90.4, 97.9 | 89.8, 97.6 | 90.4, 97.6 | 92.9, 98.6 |
| 300 ms | 1% | 33.4, 68.4, **6** | 37.9, 72.9, **1** | 38.8, 73.5, **1** | 75.3, 91.8 |
| 300 ms | 3% | 7.8, 38.1, **36** | 11.6, 45.2, **2** | 12.8, 47.7, **3** | 56.1, 83.1, **3** |

- **Up to 100 ms, resending is all but enough.** The playout delay has room for two tries. Parity takes its bytes just
  when the link is full, and costs 1 to 6 points with no loss at all. Its best is 2.5 points, at 3% of scattered loss.
- **Parity cannot replace resending.** With resending off, at 1% in runs, 37 to 44% of turns were in time, with 9 to 463
  freezes: one loss that it cannot restore spoils a track until its next keyframe.
- **Runs of loss all but defeat it.** A burst is a dozen or two packets. Interleaving so few makes groups of one or two, which is
  nearly duplication, and not interleaving was no better (49% against 54% for *late* at 300 ms and 1%).
- **It wins clearly in one corner:** a round trip longer than the playout delay, with scattered loss. There no resend is ever
  in time, and parity on everything lifts 33% to 75%, and 8% to 56%. We had guessed that the base and chains were what
  needed cover. They are not: any lost tile blurs the focus.

**Chosen: resending alone.** Parity does not bring that corner within the guards, and a relay nearer the viewer does far
more. It is a known gap all the same: to serve such paths, switch *late* on when the measured round trip exceeds the
playout delay and losses come singly. [That has since been built](#forward-error-correction-xor-parity-on-long-paths).

## What the comparison found: freezes on long paths

At 300 ms and 3%, the picture froze for over 500 ms with no relay at fault: a part of the base is lost, and then its
resend. So above 170 ms a lost part of the base is now sent twice, 30 ms apart ([since replaced](one-urgency.md)). That costs the
loss rate times the base's rate, and nothing new on the wire. The tables above are from before it.

| Freezes in 100 viewers, 45 s | Once | Twice |
|---|---|---|
| 300 ms, 3% in runs; seeds 11, 12, 13 | 37, 23, 34 | 8, 5, 12 |
| 300 ms, 3% scattered | 36 | 6 |
| 300 ms, 1% in runs | 2 | 1 |

Seed 11 was run before the limit of 8 waiting copies was added. At 200 ms and 3% the copy brings the `smooth` guard back. The first version began at 120 ms. That gained nothing at 100 ms, nor
in 150 seeds of `chaos`, whose paths reach 150 ms (5 failed either way), and it tipped seed 10, a relay of 13 Mbit/s at
a change of take, into a freeze of 520 ms. **Freezes on such long and lossy paths are rarer, not gone.**

## Forward error correction: XOR parity on long paths

**Problem.** At an RTT of 150 to 280 ms a retransmission misses its frame, and one lost packet blurs a tile until it comes.
[An earlier trial](delivery.md#parity-against-resending) showed that parity wins there, and costs points everywhere else.

**Options.** Reed-Solomon or a sliding-window code (RFC 8681) repairs several losses in a block, for less overhead. It needs a
library in the viewer's WebAssembly, and a multiplication for each byte at the relay. One XOR packet after each group repairs nine losses
in ten at 1%, in 300 lines, at the price of copying each packet once more. Only XOR was built.

- Parity goes only while new data has less slack than 1.5 RTT + 50 ms, and the path loses over 0.1% of packets *singly*. Runs defeat it, so
  they do not count. Other viewers cost the relay a counter.
- A group has 12 packets at 1% loss, and follows the inverse square root of the loss. It may span bursts, for up to half the slack.
- Feedback is unchanged. The sender works out from it what the viewer could restore, and retransmits only the rest.
- The simulator XORs and restores the real headers, so it runs the same code.

`panorelay sim`, 48 viewers of `far.toml` for 40 s. Two points are noise, and seeds differ by up to six.

| | Turns in 150 ms | Flicker | Stall, ms a minute |
|---|---|---|---|
| No parity (`--set cc.fec_min_loss=1`) | 56% | 51 | 1,113 |
| Parity if the slack is under RTT + 50 ms | 76 to 80% | 14 | 230 to 270 |
| **If it is under 1.5 RTT + 50 ms** | 82 to 84% | 10 | 190 |
| The same, in groups of 9 | 80% | 9 | 190 |
| A link without loss | 91% | 5 | 87 |

We first tuned the group size, which changed nothing between 6 and 14: what a smaller group repairs, it takes from the link. The losses were on the
*nearer* paths, where parity went on and off with the slack of the newest frame. A tile that a turn calls for has far less slack than that.

On `steady` parity never starts. With the shortest playout delay and 0.2% loss it does, and changes nothing that we can measure.

### Each parity covers three groups

XOR left seven to nine points against a link without loss, from double losses and from the overhead. Each parity is now a sum in GF(2^8) over the last three groups, with
other weights each time, so the viewer solves for losses that fall together. Groups grew from 12 packets to 20. On all of `far.toml` with seed 301, turns went from 79.8% to 86.9%
and flicker from 9.3 to 5.6. That build also had [the new recovery](one-urgency.md), whose part we did not measure apart.

A new path is assumed to lose one packet in 200, so parity protects the chain that a far viewer joins with. Without that the `join` guard's figure was 1,030 ms, and with it 872.
It needs a known RTT, or any start would cost the relay the encoder's buffers.

**Left open.** Of the late turns, a third follow a fall of the link: the relay hears of it an RTT later, and tiles then pause for another while the base recovers. Where packets are lost in runs,
as on many real long paths, parity stays off.
