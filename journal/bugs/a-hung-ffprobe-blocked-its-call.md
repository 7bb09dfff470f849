# A hung ffprobe blocked its call and the drain for good

Reports: ingest-19.

**How it showed.** Later connections were admitted and never read. A hung decoder kept its camera for 75 s.

**Cause.** The timeout closed the connection, and nothing ended the child.

**Fix.** ffprobe has 10 s to answer. A decoder that has had something to do for 10 s, and has made no frame, is ended, and its camera is told.

**Test.** `a_hung_prober_or_decoder_is_ended_and_each_has_a_limit_of_memory`, in `crates/cli/tests/cluster/cameras.rs`.
