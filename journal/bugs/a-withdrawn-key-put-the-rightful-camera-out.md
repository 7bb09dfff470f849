# A withdrawn key put the rightful camera out

Found by an independent test (rights-19).

**How it showed.** A silent camera woke after its key had been replaced, and its new take superseded that of the new key.

**Cause.** Only a running feed looked at the key again.

**Fix.** The ingest looks while it waits, and before any stream can begin a take.

**Test.** `a_silent_camera_is_cut_off_when_its_key_is_replaced`, in `crates/cli/tests/cluster/api/rights.rs`.
