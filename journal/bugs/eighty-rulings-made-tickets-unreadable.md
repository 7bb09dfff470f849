# After eighty rulings no relay read the guide's ticket, nor the camera's

Reports: none; found while reading the limits on a first message. The fixes of access-13 and of strangers' long messages caused it together.

**How it showed.** After 100 rulings the guide could not change relay: each new connection was closed as malformed. About 80 are enough, and the camera's ticket holds the same.

**Cause.** Their tickets carry the rulings, which were JSON arrays. A first message may have only 320 commas and brackets, those inside strings included. The cluster in memory has no such limit.

**Fix.** The rulings in a ticket are one run of hexadecimal digits.

**Test.** `a_ticket_with_all_its_rulings_passes_beside_the_longest_token`, in `transport/src/transport/standing.rs`.
