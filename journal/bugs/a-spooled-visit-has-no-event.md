# A visit that comes only from a spool has no event

**Found by.** An independent test of the clients (clients-41).

**How it showed.** The camera's uplink was down for a whole visit. Its recording was listed as ended, and no event told of it.

**Cause.** `recording.finished` is looked for only after a `call.ended`, and no relay saw this call live.

**Fix.** None yet, and none has been tried. Recorders would have to report such takes to the keeper of events, which must also remember what it has announced.

**Test.** `known_issue_a_visit_that_comes_only_from_a_spool_has_no_event`.
