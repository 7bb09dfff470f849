# Messages kept a very thin uplink's buffer full

Reports: none; found while working on what [the fix for thin uplinks](a-thin-uplink-froze-every-viewer.md) had left.

**How it showed.** In `sim`, a recorded camera on 0.28 Mbit/s with a buffer of 400 ms froze its viewers for up to 9 s, at its start or after a change of home.

**Cause.** Handshakes and the recorders' messages wait for the base for a second at most. Then all go at once, into a queue that has not drained. There they time out and are repeated, which took a third of the link
and kept the queue full. The simulator's stream repeats more than QUIC does, so a real camera may suffer less.

**Fix.** They wait for as long as the uplink takes over 80 kB, from one to three seconds. Nothing changes above 0.64 Mbit/s.

| 200 random scenarios each, on seeds that nothing was tuned on | Runs with a freeze | The longest, s | Stall, ms a minute |
|---|---|---|---|
| A fixed camera on 2.1 times its base, at 140 ms, whose ingest dies three times | 136 to 98 | 7.4 to 2.3 | 10,676 to 6,720 |
| Two to three times the base, and one failure | 10 to 7 | 1.6 to 0.7 | 1,670 to 1,563 |
| An uplink that swings down to twice the base | 18 to 15 | 4.0 to 1.6 | 1,490 to 1,229 |

**Tried.** Going by the first RTT for 10 s and not 3, fewer packets to the second home, fewer handshakes and more patience with recorders each changed nothing: 39 to 41 runs of 60 froze, for 39.

**Cost.** On such an uplink a frame may be reported saved up to 2 s later while the base is behind. Pauses of over 2 s in saving were as frequent as before: 115 runs of those 600, before and after.

**Test.** `what_has_waited_for_the_base_does_not_keep_the_deep_buffer_of_a_very_thin_uplink_full`, in `crates/lab/tests/uplink.rs`.
