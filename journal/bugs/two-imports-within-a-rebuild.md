# Two imports of one take were both kept within a rebuild

**Found by.** A reading of [the rule for two imports](../four-last-wrong-answers.md#two-imports-of-one-take).

**How it showed.** It was not seen on real processes. A read cannot choose between two takes of one number, and fails.

**Cause.** The catalog refuses the second upload of a number, but a rebuild enters whatever the disks have.

**Fix.** A relay takes no new upload while its catalog is out of reach or being rebuilt. The import waits, for up to its `--save-timeout-s`.

**What is left.** Both could begin in the moment before relays notice that the catalog is lost.

**Test.** `no_disk_takes_an_import_that_begins_during_a_rebuild`.
