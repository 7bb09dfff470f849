# The link shaper: a packet's fate is settled as it enters

**Problem.** Every simulated and every real packet of a run crosses a shaped link: hundreds of thousands a second.
The kernel can shape, but not 20,000 links with their own traces, not without root, and not in virtual time. The
simulator and the load driver must also shape alike, or their figures cannot be compared.

**Options.**

1. *A queue and a token bucket for each link*, woken whenever a packet may leave or the rate changes. Two timers for
   each packet, and the simulator would have to run every link in step with every relay.
2. *Fix each packet's departure from the rate at its entry.* Cheap, and wrong where it matters most: when 25 Mbit/s
   falls to 3, a full 200 ms buffer takes 1.7 s to drain, not 200 ms. That is the main job's hardest case.
3. *Integrate the rate.* A link's rate is drawn for the whole run beforehand, so the moment at which a packet will leave
   is known exactly when it enters, future changes included. Nobody but the link sees that future.

**Chosen:** 3 (`crates/lab/src/link.rs`). The queue is one number, the moment at which it empties. It keeps fractions of
a microsecond: a packet takes 0.6 of one at 20 Gbit/s. Only option 3 was built.

**Against the kernel.** 12 Mbit/s, in bursts of 40 packets each 33 ms, crossed a veth pair between two network
namespaces through `tbf` (burst 1,600 bytes, limit 200 ms), whose rate was changed each second. The same sending times
were then replayed through the shaper. On a 32-core Xeon VM at 2.3 GHz, Linux, shared with other work:

`cargo build --release -p panorelay-lab --example tbf && sudo unshare -n target/release/examples/tbf`

| Mbit/s | Delivered of 1,200: tbf | shaper | Median delay, ms: tbf | shaper | p99: tbf | shaper |
|---|---|---|---|---|---|---|
| 25 | 1,200 | 1,200 | 7.8 | 8.2 | 21.7 | 22.6 |
| 10 | 1,173 | 1,174 | 112 | 113 | 619 | 626 |
| 3 | 164 | 163 | 182 | 187 | 199 | 204 |
| 3 | 302 | 302 | 179 | 183 | 199 | 203 |
| 8 | 904 | 904 | 171 | 172 | 200 | 201 |
| 25 | 1,200 | 1,200 | 8.2 | 8.6 | 44.3 | 44.9 |

They deliver the same to within one packet. The shaper is slower by about one packet's time (3.3 ms at 3 Mbit/s): `tbf`
lets a packet go when its first bit may, and the shaper when its last has. The second row's p99 is the case that option
2 gets wrong: packets queued at 10 Mbit/s and drained at 3.

Delay, jitter and loss are not `tbf`'s business, and are held to their statistics by the shaper's own tests.
