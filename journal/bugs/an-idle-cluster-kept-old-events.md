# An idle cluster kept old events

Found by an independent test that followed the guides as a new user, among its small slips.

**How it showed.** A server without calls still listed events that were 40 days old.

**Cause.** Events expire by the dates in relays' reports, so that one wrong clock erases none. An idle relay reported nothing.

**Fix.** A relay that has reported nothing for an hour sends an empty report.

**Test.** `old_events_expire_though_nothing_happens`.
