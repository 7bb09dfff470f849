# Viewers who shared a link flooded it, and lost the base

Reports: freeze-1, promises-4.

**How it showed.** Eight viewers on a steady link of 3.5 times their bases, with a buffer of 60 ms, lost 21% of their packets. Someone froze in 120 of 150 runs, often with no relay at fault.

**Cause.** Each feed's share begins at 1, and stays there while the link has room. The controller took a second to divide a link, and tiles paused only once the base was 200 ms late.
After a failure all eight new feeds sent the base at the whole capacity, and then repaired it at twice their shares.

**Fix.** A queue of 80 ms, or over 4% of loss behind a queue, is an *overload* (`crates/cc/src/overload.rs`). Tiles stop, for 300 ms at least if packets were lost, the share becomes what is getting
through, and urgent data gets no more than that. A feed that is starting holds the base to three times what the last relay sent, or a keyframe in 80 ms. After a late change of relay, tiles wait for the base.
Trunks do none of this: a camera's two would back off for each other, and a rescue needs the whole uplink.

Three things keep it from harming a viewer who is alone, or beside a download:

- The share is cut only once the queue has grown or overflowed. Until then it may be a longer route.
- A sender that begins to compete takes back what it gave up in overloads.
- A sender with a large share also competes when the buffer has overflowed and two drains have not emptied it. Beside a download in a buffer of 50 ms it used to do so only by chance, on three seeds of seven; now on five.
  With smaller shares that rule made eight viewers take one another for downloads.

**Tried, and worse.** A lower target for the queue after an overflow: the senders began to compete. Holding every overload for 300 ms: `mobile` lost nine points of turns.

**Cost.** See [the figures](../the-base-first.md).

**Tests.** `eight_viewers_do_not_flood_a_link_with_a_shallow_buffer` in `crates/lab/tests/freezes.rs`, and `eight_senders_divide_a_link_that_falls_within_half_a_second` in `rate_control`.
