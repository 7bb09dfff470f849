# One wrong clock erased all events

**Found by** an independent test of known bugs and suspicions (known-26).

**How it showed.** A relay that was 40 days ahead ran alone for one call, and the events of minutes before were gone.

**Cause.** The keeper trimmed by its own clock, and whether or not the webhook had the events.

**Fix.** It trims by a date that two relays have reported, and keeps what the webhook still lacks. Only the limit of 256 MiB overrides that.

**Test.** `one_relays_date_does_not_age_events`, in `crates/server/src/events/tests/bills.rs`. `old_events_are_kept_until_the_webhook_has_them`, in `crates/server/src/events/tests/storing.rs`.
