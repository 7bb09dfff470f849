# A pool never names the faults of an SRT link

**Found by.** an independent test of voices, tours and WebSockets (clients-9). It is open.

**Severity:** low to medium. A camera whose path drops large packets has no `problem` at all, or "it has no pictures", and so never gets the advice on its packet size.

**It takes:** plain use. The camera's front is not its tiler.

**Promises:** P420, P430.

**What happened:** nearly half of the packets were given up for 16 s. The `problem` of the API, the front and both tilers stayed null, and only the front's log told of it. With one lost packet, `problem` named damaged pictures but no packet. A lone ingest names both.

**Repeated** in 4 of 4 runs: two with a narrow path, and two with one lost packet.

**Cause:** `Handshakes::reporter` (`crates/ingest/src/srt/handshake.rs`) calls `note_dropped`, which keeps the words only for a call that runs at this ingest (`crates/ingest/src/registry/calls/leaving.rs:78`). They are not passed on as notices are.

**Test.** `known_issue_a_pool_never_names_an_srt_links_fault`, which is expected to fail.
