# A power cut left a log that nothing could read or remove

**Found by.** An independent test of regions and power cuts (regions-1).

**How it showed.** An ingest lost power within a second of a camera's connecting. That call's recording was never whole, and the ingest's drain failed for a folder without frames.

**Cause.** A log does not wait for its first sync, so its `stream.json` came back empty. That could not be parsed, and the folder counted as unsaved input for good.

**Fix.** An empty `stream.json` means that the destination is unknown. Whatever the log has is recorded, and it is removed. In a shared spool, one that has anything to record is left alone with the usual notice.
Syncing before the rename would have made a stream's first pieces wait for the disk, where a kill loses them, and would not have cleared the folders that are there already.

**Test.** `a_log_that_lost_power_before_its_first_sync_is_removed_and_fails_nothing`.
