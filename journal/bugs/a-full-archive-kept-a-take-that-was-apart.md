# A full archive could not delete a take that it kept apart

Reports: none; found while trying deletion with takes that are kept under their cameras' names.

A deletion that finds no room for its tombstone first removes the take's frames. It removed only those under the take's number, so for a take under `apart/` it failed for as long as the archive was full.
It now removes every camera's frames of that number. That costs nothing.

Test: `a_take_that_is_kept_apart_can_be_deleted_from_a_full_archive` in `crates/storage/src/recording/archive/bad_disk.rs`.
