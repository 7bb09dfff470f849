# Forward error correction: XOR parity on long paths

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

**Left open.** Seven to nine points remain against a link without loss, from double losses and from the overhead. A second parity packet for
groups twice as long, as in RAID 6, would leave a quarter as many losses unrepaired at the same overhead. The simulated link drops packets in runs
only when asked; real long paths often do, and there parity stays off.
