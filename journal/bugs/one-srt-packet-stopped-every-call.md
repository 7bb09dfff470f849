# One SRT packet stopped every call of an ingest

Reports: ingest-2.

**How it showed.** A NAK of 180 ranges of 2^32 packets, from any admitted camera, stopped RTMP, SRT and `/health`.

**Cause.** Every packet went to a library that is also a sender, and that walks such ranges one by one.

**Fix.** The ingest has its own small receiver, `srt/receiver.rs`, which reads only data, the answers to its ACKs, and the end. The library now only reads the handshake.
The receiver ignores the sender's timestamps, so their wrap after 71 minutes cannot matter.

**Test.** `packets_that_only_a_sender_should_get_cost_nothing` and `losses_are_repaired_while_timestamps_and_sequence_numbers_wrap`, in `crates/ingest/src/srt/tests.rs`.
