# A take whose manifests were missing from the archive was left out in silence

Reports: none; found while trying to break the fix of archive-17.

Damaged manifests were named, but missing ones were not. A copy of an archive that is cut short has `frames/` before `manifests/`, and `fetch --archive` of it gave the call's other takes and exited 0.

Takes were found by their manifests alone.

Now a listing first looks which takes have frames, and names any without a manifest as damaged. It costs one more request for each call that is listed. A take of which the archive has nothing at all cannot be missed.

Test: `a_take_whose_manifests_are_missing_is_named_as_long_as_it_has_frames`, in `crates/storage/src/recording/archive/tests.rs`.
