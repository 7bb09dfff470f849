# An import revived a deleted recording

**Found by.** An independent test of the fixes (fixes-32), and a review of the rule for foreign tombstones.

**How it showed.** A folder that had missed a deletion was imported first. The take stayed if the folders were copied by `cp -r`, or if the catalog was lost before the others came.

**Cause.** A tombstone of 979a6056 is dated by its file, and only the catalog had the date of an import. Without either, the take was kept.

**Fix.** It is now [withheld](../foreign-tombstones.md). A file's date is not believed if even the file that names its disk is younger than the import. A take whose tag names another cluster is known to be imported without any date.

**What is left.** A take of 979a6056 has no such tag, and its manifest [gets the date](imported-recordings-never-expired.md) only when it is first listed. So its import is forgotten if the catalog is lost before that, and logs that come without their folder have nothing to compare their dates with. Withholding those too would hide the cluster's own old takes, and every take that a source deletes after a plain `cp` of its logs.

**Test.** `the_date_of_a_copy_does_not_pass_for_that_of_a_deletion`, `a_take_is_withheld_if_the_catalog_is_lost_between_its_import_and_its_tombstones`.

**Replaced.** [An import is an upload](../an-import-is-an-upload.md), so that fix and its tests are gone. The test is now `an_import_has_the_same_frames_once_and_no_deletion_passes_between_the_clusters`.
