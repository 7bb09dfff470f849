# A camera floods a shaper with a large bucket

Reports: none; found by a tester of the publisher, on real processes. **Not fixed.**

**How it showed.** `publish --record` of 768 pixels at 15 frames/s went through `tc tbf rate 400kbit burst 16k latency 300ms` to healthy relays. The camera took its uplink for 1.2 to 3.6 Mbit/s, and the shaper dropped 2,000 to 8,800 packets in 100 s.
After 90 s, 39 and 0 of 1,300 frames were saved, and about 450 were given up. A viewer's longest gap was 1.3 s with two relays and 11.9 s with three. caaae12 does the same.
With a bucket of 1,600 bytes, the only one that [the simulator](simulator.md) had been checked against, 1,320 of 1,323 were saved and the longest gap was 105 ms. With 4 kB, or at 600 to 1,000 kbit/s, it is milder and not in every run.

**Cause.** Trains that fit in the bucket arrive at the line rate, so the camera takes the link for several times what it is, and fills its queue.

**Meanwhile.** Set the shaper's bucket to one packet.

**Test.** `known_issue_a_camera_floods_a_thin_shaper_with_a_large_bucket`, with the new `bucket_ms` of a simulated link. In five runs of five, viewers freeze for 0.7 to 1.0 s and the camera offers 0.49 to 0.64 Mbit/s.
Without the bucket it is at most 0.19 s and 0.35 Mbit/s (`a_camera_does_not_flood_a_thin_shaper_without_a_bucket`). Those runs last 40 s and save every frame, so they do not show the loss of frames.
