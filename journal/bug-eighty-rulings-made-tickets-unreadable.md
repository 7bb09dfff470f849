# After eighty rulings no relay read the guide's ticket, nor the camera's

Reports: none; found while reading the limits on a first message. The fixes of access-13 and of strangers' long messages caused it together.

**How it would show.** In a call with about 80 rulings, the guide and the camera could not change relay: every new connection was closed as malformed.

**Cause.** Their tickets carry the rulings, which were JSON arrays. A first message may have only 320 commas and brackets, those inside strings included. The cluster in memory has no such limit.

**Fix.** The rulings in a ticket are one run of hexadecimal digits.

**Test.** `a_ticket_with_all_its_rulings_passes_beside_the_longest_token`, in `node/src/transport/standing.rs`.
