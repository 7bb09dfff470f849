# Every reader of a call's notes and recordings gets 503 for half a minute

**Found by.** an independent test of notes and messages (notes-8).

**How it showed.** Every reader of a call's notes and recordings gets 503 for half a minute.

**What it takes.** About 300 requests for its notes come within 30 s.

**Cause.** Each listing dials the recorders anew, and its thread stopped as soon as it had the answer. A trace showed that a probe of the MTU, of 8 kB on loopback, then still filled the congestion window. So neither the end of the stream nor the close was sent, and the recorder kept the connection for 30 s. It allows 256 for one call.

**Fix.** A reader that has finished runs on for 250 ms in the background, so that its goodbyes leave. A command that exits at once can still leave one connection behind at each recorder.

**Test.** `more_listings_in_a_row_than_a_call_may_have_connections_shut_no_reader_out`.
