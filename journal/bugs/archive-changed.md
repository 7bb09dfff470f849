# After a change of archive, recordings were listed as whole and could not be read

Reports: archive-15.

`serve` was started with a new `--archive`. Earlier recordings were listed as whole, could not be exported, and were said to be deleted while their frames stayed in the old folder.

No relay knew which archive it had dropped frames for, and a listing merged the archive's contents with what relays believed, so it could never contradict them.

Now a relay notes the archive's identity among its recordings before it first drops a frame, and does not start with another. Data folders from before have no such note, so listings check too: what relays
call archived, and a listing made after their answers lacks, is out of reach, and deleting such a take fails aloud. That costs a second listing whenever an upload overtakes the first.

Tests: `a_take_that_went_to_another_archive_is_neither_whole_nor_said_to_be_erased` in `crates/recorder/tests/recording/doubt.rs`, `a_relay_that_has_dropped_frames_for_one_archive_accepts_no_other` in `crates/storage/src/recording/archive/tests.rs`,
and `a_data_folder_from_before_archives_had_identities_is_listed_and_exported` in `crates/cli/tests/cluster/serve.rs`.
