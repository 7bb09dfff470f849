# A lost packet of the base waited for parity that was never sent

Reports: freeze-4.

**How it showed.** In trial 6000900132 a full relay repaired one packet 730 ms after losing it.

**Cause.** A loss was held back while the next parity was sure to restore it. But a group that is under half full gets no parity, and that showed only two bursts later.

**Fix.** The base never waits for parity. That costs a needless retransmission whenever the parity does come.

**Test.** `a_lost_packet_of_the_base_goes_again_at_the_first_word_though_parity_may_follow`, in `crates/relay/src/feed/repair_tests.rs`.
