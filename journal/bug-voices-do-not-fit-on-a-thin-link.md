# Four voices do not fit beside the base on a thin link

Reports: none; found by the outside check. It is the cost of [putting the base first](the-base-first.md).

**This is still open.**

**How it showed.** On links of 0.55 Mbit/s, under a base of 0.22, every viewer missed some voice for 6 to 26 s while four people talked.

**Cause.** The base keeps about twice its rate, to catch up after a keyframe or a failure. That leaves 0.11 Mbit/s, and four voices take 0.18 with their headers. Sending them all is what used to freeze these viewers.

**Not tried.** Over half of a voice's bytes are headers. Sending all voices in one packet might make them fit, and would change the protocol.

**Test.** `known_issue_four_voices_do_not_fit_beside_a_thin_base_on_a_thin_link`, in `crates/lab/tests/freezes/voices.rs`, is expected to fail.
