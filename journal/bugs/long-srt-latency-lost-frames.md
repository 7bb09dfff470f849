# A long SRT latency lost frames on a clean link

Reports: ingest-18.

**How it showed.** At 40 Mbit/s and 4 s, 53 of 345 frames were missing.

**Cause.** The library held every packet for the whole latency in a buffer of 8,192, although it had been passed on.

**Fix.** The [new receiver](one-srt-packet-stopped-every-call.md) holds only packets behind a gap, up to 65,536, and passes those on too when the connection ends.

**Test.** `a_clean_link_has_room_for_any_number_of_packets_within_its_latency`, `a_long_latency_at_a_high_bitrate_loses_nothing` and `what_waits_behind_a_gap_is_passed_on_when_the_connection_ends`, in `crates/ingest/src/srt/tests.rs`.
