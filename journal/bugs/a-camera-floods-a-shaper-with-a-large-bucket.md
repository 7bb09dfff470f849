# A camera flooded a shaper with a large bucket

Reports: none; found by a tester of the publisher, on real processes. **Fixed there. A milder case in the simulator is not.**

**How it showed.** `publish --record` of 768 pixels at 15 frames/s went through `tc tbf rate 400kbit burst 16k latency 300ms` to healthy relays. The camera took its uplink for 1.2 to 3.6 Mbit/s, and the shaper dropped 2,000 to 8,800 packets in 100 s.
After 90 s, 39 and 0 of 1,300 frames were saved, and about 450 were given up. A viewer's longest gap was 1.3 s with two relays and 11.9 s with three. caaae12 did the same.
With a bucket of 1,600 bytes, the only one that [the simulator](../simulator.md) had been checked against, 1,320 of 1,323 were saved and the longest gap was 105 ms.

**Cause.** The camera handed the kernel each burst as one packet, to be cut up later (UDP segmentation offload). `tbf` cuts up only what is larger than its bucket, and passes or drops the rest whole.
So every burst arrived at the line rate, even after 600 ms in the queue, and the trunks took the capacity for 6 to 44 Mbit/s for good.

**Fix.** The socket of a camera (and of `watch`) sends one packet at a time. Congestion control is unchanged. In six runs behind that shaper, one with a bucket of 64 kB, nothing was dropped and the longest gap was 96 to 354 ms.
In the two of 100 s, with two and three relays, 1,478 of 1,481 and 1,475 of 1,483 frames had been saved at the last report.

**Cost.** A synthetic camera of 73 Mbit/s takes 11% of a core in place of 7% (one run of each, on a busy machine). On loopback, relays also get its packets one by one.

**Test.** `a_camera_hands_the_kernel_each_packet_of_a_burst_by_itself`.

## What is left

- Relays still use offload, so a shaper on a relay's own machine may mislead it in the same way, as may a router that joins UDP packets before it shapes them. Neither was tried.
- `known_issue_a_camera_floods_a_thin_shaper_with_a_large_bucket` uses the new `bucket_ms` of a simulated link, which knows no offload. Trains that fit in the bucket arrive at the line rate, and the camera fills the queue.
  In five runs of five, viewers freeze for 0.7 to 1.0 s (1.3 s with a larger base), and the camera offers 0.49 to 0.64 Mbit/s. Every frame is saved. Without the bucket it is at most 0.19 s and 0.35 Mbit/s (`a_camera_does_not_flood_a_thin_shaper_without_a_bucket`).
  Only a third of what is offered is media. Most of the rest is messages and their acknowledgements, probably because the simulated stream resends by an RTT from before the queue. So this may be partly the simulator's own fault.

**Tried for that, and not kept.** After a second with over 100 ms of queue and 20% of loss, a trunk for 30 s did the following, each row in addition to those above. Longest freezes in the test's five runs:

| Change | Freeze, ms |
|---|---|
| None | 672 to 976 |
| The pacer forgets debt only beyond 500 ms, not 100 | 552 to 1,710 |
| The capacity stays at what was measured behind the queue | 351 to 1,151 |
| It is always paced, and a burst may be one packet | 467 to 1,449 |
| It tolerates at most 100 ms of queue | 224 to 1,126 |

On real processes with offload, all but the last left a gap of 939 ms. With the capacity held to 1.5 times what was delivered, one run had a gap of 280 ms, but 131 drops and seconds of 5 pictures.
