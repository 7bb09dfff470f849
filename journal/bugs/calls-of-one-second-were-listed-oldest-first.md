# Calls of one second were listed oldest first

**Found by.** an independent test of the API (api-18).

**How it showed.** Six calls that were made in a row were listed by name.

**Cause.** The order was by whole seconds.

**Fix.** A record also has `created_ms`. An older one counts as made at the start of its second. Calls that different relays make are ordered only as well as their clocks agree.

**Test.** "calls that are made within a second are listed newest first".
