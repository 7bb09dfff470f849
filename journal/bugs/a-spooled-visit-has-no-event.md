# A visit that comes only from a spool has no event

**Found by.** An independent test of the clients (clients-41).

**How it showed.** The camera's uplink was down for a whole visit. Its recording was listed as ended, and no event told of it.

**Cause.** `recording.finished` is looked for only after a `call.ended`, and no relay saw this call live.

**Fix.** The catalog [marks each take that ends](../events-on-two-disks.md#recordingfinished), whoever has saved it.

**Test.** `a_recording_that_comes_only_from_a_spool_has_its_event`.
