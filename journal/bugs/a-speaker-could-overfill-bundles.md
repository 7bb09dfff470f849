# A speaker could put five times its share into bundles

Reports: none; found while attacking [bundles](voices-do-not-fit-on-a-thin-link.md).

**How it showed.** A speaker who sent tiny packets with large copies of the one before, and skipped every other index, was counted as 10 kbit/s and took 51. The rest came out of the base's room on thin links.

**Cause.** A bundle carries a signal's second copy if the first never came, but only the first was counted.

**Fix.** Where a speaker's indexes jump, the copy and a header are counted too. So an honest speaker whose uplink loses packets is now counted in full as well.
Also, a bundle with an empty packet or over 64 is malformed: anyone could make a relay allocate 600 times for one datagram. Neither has a cost that could be measured.

**Tests.** `a_speaker_who_skips_indexes_is_charged_for_the_repeated_packets_that_bundles_then_carry` in `crates/relay/src/bundle.rs`, and `a_bundle_with_an_empty_packet_or_with_hundreds_is_malformed` in `crates/proto/src/wire/signal.rs`.
