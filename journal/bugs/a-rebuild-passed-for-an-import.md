# A rebuild passed for an import

**Found by.** An independent test of the operator's tools (tools-29).

**How it showed.** After the loss of the catalog and a disk, an import erased a take that had been imported earlier.

**Cause.** Old disks reopened the rebuild, and their takes got its date as that of their import.

**Fix.** The date that is noted in the manifest goes first. A take that has none is at worst [withheld](../foreign-tombstones.md).

**Test.** `the_date_of_an_import_that_has_been_listed_outlasts_the_catalog`.
