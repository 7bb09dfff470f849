# Recordings were called safe while the archive was missing

**Found by.** An independent test of the fixes to visits, as a lead.

**How it showed.** The archive had the only copies, and was replaced by an empty folder. `status` went on saying that recordings were safe. After a restart on an empty archive it did so for an hour.

**Cause.** The verdict went by the catalog, which learns of a loss only from an inspection that the archive answers. An auditor's first sweep came an hour after its start.

**Fix.** The verdict needs some relay to have just found the archive, unless that stands in for no replica. The first sweep begins after 30 s. Single objects that vanish are still found only by the daily sweep or by a read, since each look at a bucket has a price.

**Test.** `recordings_are_not_called_safe_while_the_archive_is_unmounted`, `relays_that_start_on_an_emptied_archive_soon_miss_its_frames`.

**Cost.** A procedure that waits for "safe" waits out an outage of the archive.
