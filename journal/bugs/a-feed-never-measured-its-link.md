# A feed never measured its link

**How it showed.** The browser test of the camera's own stream, `bytes.test.ts`, timed out in two of three whole runs. Its viewer was on a local network and never changed over.

**A wrong guess.** I took it for the feed backing off on a busy machine, and raised the test's limit from 180 to 900 s (38d69a0d). That mended nothing, and the limit is 180 s again.

**Cause.** A print of the feed's conditions showed that it had never tried: it took the link for 48 kbit/s from the first second to the last. The scene is plain, so its base has 12 kbit/s, and a feed begins at four times the base.
The planner sends what the estimate allows, which was 400 bytes a frame. Capacity is measured between the packets of one burst, and every burst was a single packet. So the estimate could not rise, and the viewer had four soft tiles for good.
A feed got out only if some keyframe happened to fill two packets. Any still, plain or dark scene could do this to a viewer, and so could a deep fall of its link.

| Option | Verdict |
|---|---|
| A higher first rate | It would flood thin links, and does nothing after a fall |
| Bounding the rate by a single packet's round trip | 400 bytes in 50 ms prove only 64 kbit/s |
| A packet of padding behind a burst | On a link that really is that thin, it delays the base |
| **Cutting one burst a second in two** | It costs one header |

**Fix.** A feed that has sent only single packets for a second, at an estimate of under 600 kbit/s, ends the first packet of its next burst after 96 bytes.

**Test.** `a_feed_that_begins_at_under_a_packet_a_frame_finds_the_rate_of_its_link`. On busy cores the browser test had timed out in both of two runs before, and passed six of six afterwards, each in under 20 s.
