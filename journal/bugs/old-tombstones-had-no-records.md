# Unreadable tombstones of 979a6056 failed reads

**Found by.** an independent test of the fixes (fixes-4).

**How it showed.** A relay could not read its logs, among them tombstones. Listings failed, and from 16 deleted calls all reads did.

**Cause.** An unreadable log without a record counts as an import. The catalog keeps tombstones by now, but 979a6056 removed their records once the archive had them.

**Fix.** The auditor goes through the archive once after the upgrade, and enters its tombstones. The key `adopted` says whether that has been done.

**Test.** `an_unreadable_tombstone_whose_record_an_earlier_release_removed_fails_no_listing`.

**Cost.** One listing of the archive.
