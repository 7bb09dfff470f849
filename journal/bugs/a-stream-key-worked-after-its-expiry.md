# A stream key worked after its expiry

Found by an independent test (known-31).

**How it showed.** A key went live ten minutes after `expires_s`.

**Cause.** A key has room only for the day.

**Fix.** The ingest also checks the time in the call's record.

**Test.** `a_calls_key_stops_admitting_at_its_expiry_and_not_at_the_midnight_after`, in `crates/ingest/src/key.rs`.
