# Random loss was taken for an overload

Reports: none; found while varying the links of freeze-1, whose fix caused it.

**How it showed.** On links of their own, of 3 to 12 times the base, that lose 5% of packets at random, the viewport was bare for 70% of the time. On commit caaae12 it was 22%.

**Cause.** Over 4% of loss behind 20 ms of queue counted as an overload, which stops tiles for 300 ms. A sender's own burst makes such a queue.

**Fix.** A sender measures the loss between packets that met no queue (`crates/cc/src/random_loss.rs`), and only loss beyond twice that counts. The viewport is bare for 22% again.
A newcomer behind a full buffer takes its overflows for random loss. So no more than 7% is believed, the measure starts anew when the base delay falls, and on a [crowded link](../crowded-links.md) it is not used.

**Cost.** None on such a link. Viewers on a crowded link that also loses over 4% still get few tiles.

**Tests.** `random_loss_of_one_packet_in_twenty_is_not_taken_for_an_overload` in `crates/lab/tests/freezes.rs`, and the one in `random_loss.rs`.
