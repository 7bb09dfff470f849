# A stream key could not be withdrawn alone

Found by a review of the limits that the guides name (L13).

**How it showed.** A key from `panorelay token` worked until the cluster's key was replaced.

**Cause.** The key file took only tokens after `revoked`.

**Fix.** It takes a stream key too. Ingests look for it, in any spelling, when a camera connects and while it stays.

**Test.** `a_key_that_the_key_file_revokes_admits_nobody_in_any_spelling_and_puts_its_camera_out`, in `crates/ingest/src/key.rs`.
