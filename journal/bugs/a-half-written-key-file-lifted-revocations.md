# A half-written key file lifted its revocations

Found by an independent test of the known issues (known-16).

**How it showed.** While the file was being written in place, a revoked token got over 20 frames.

**Cause.** Each read replaced all that was known.

**Fix.** A withdrawal stands until the file has lacked it, with no other change of its withdrawals, for a minute. Keeping it until it is lifted by name would have needed a new kind of line, and would have broken the documented way of undoing a revocation.

**Test.** `a_half_written_file_lifts_no_revocation_and_one_that_stays_so_does`, in `crates/membership/src/keys/tests.rs`.

**Cost.** Taking a line out works after a minute. A process that starts while the file is half written knows only what it has read.
