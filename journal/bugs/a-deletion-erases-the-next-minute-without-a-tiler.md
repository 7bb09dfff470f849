# A deletion erased the next minute of a stream that waited for a tiler

**Found by.** An independent test of the connectors and cameras (lens-8).

**How it showed.** A recording was deleted at 25 s while its stream had no tiler. The new recording began at 86 s, and `dropped` was 0.

**Cause.** By reading, a front hears of a tombstone only from the tiler of a loan, and then erases all that it has. A stream without a tiler is lent once a minute.

**Fix.** `recording delete` is refused, as it is for any camera that is being recorded. The API already refused it. Such a stream has no writer, so its front renews `filming/CALL` twice a second from the loss of its tiler until another accepts it. A deletion of a whole call that finds this entry and one of a spool watches it. If it changes twice, the deletion is refused, and if it rests for 4 s, it goes ahead. No clocks are compared.

Three other ways were rejected. The entry's mere presence would also refuse a deletion behind a dead or paused ingest, which is documented to work. A tombstone's date in the tiler's verdict changes a message. A loan that the front makes as soon as the catalog has a deletion still loses the seconds that it takes to encode.

**Cost.** Two writes to the catalog a second for each such stream. A deletion waits for 4 s more if a dead or silent ingest has left both entries.

**What is left.** A front that is paused or cannot reach the catalog, and a camera that has been silent for 5 s, count as out of reach. The known issue about those applies.

**Tests.** `a_recording_is_not_deleted_while_its_front_records_without_a_tiler` and `only_a_word_that_keeps_being_renewed_is_a_fronts`.
