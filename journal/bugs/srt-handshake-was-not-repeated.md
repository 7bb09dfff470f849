# One lost packet failed an SRT connection

Reports: ingest-17.

**How it showed.** If the acceptance was lost the caller failed. A camera with a fixed port was shut out for 5 s.

**Cause.** Packets were sorted by address alone, and a running connection dropped all handshakes.

**Fix.** A connection is found by its address and a socket ID that follows from the caller's. A repeated conclusion gets the same answer, and a new one makes a new connection.

**Test.** `a_conclusion_is_answered_again_and_a_new_one_from_that_port_wins`, in `crates/ingest/src/srt/tests.rs`.
