# A new stream key's `--record` was ignored

Reports: ingest-9.

**How it showed.** A camera that came back with a key that records was not recorded, and one with a key that does not was.

**Cause.** The flag was read once for each call.

**Fix.** The flag belongs to the connection. One that differs begins a new take, which is recorded or not as it says.

**Test.** `a_call_is_recorded_exactly_while_its_key_says_so`, in `crates/cli/tests/cluster/cameras.rs`.
