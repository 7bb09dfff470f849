# A lost first sector hid a whole log

Reports: none; found while trying to break [the recovery of damaged logs](a-false-frame-was-fetched-beside-true-copies.md).

**How it showed.** A log of under 4 MiB that lost its first sector was ignored, though nearly all its frames were intact. A longer one lost its manifests, and with them its end.
And frames whose log had no intact manifest were called lost once a peer had told the relay of their take.

**Cause.** A log's mark was known only from its first record. Any later one could be part of a payload.

**Fix.** The relay keeps a random secret in the file `marks` among its recordings, and a new log's mark is a hash of that and the take's name. If the first head is lost and any other bears that mark, the log is read like one that has its first.
Each log still has a mark of its own. Frames without a manifest count as out of reach, and are kept.

**Cost.** One more file, which earlier releases ignore. Logs that were begun without it, or whose `marks` is lost too, are recovered as before.

**Tests.** `a_small_log_that_loses_its_first_sector_keeps_its_other_frames_and_its_end`, `a_log_that_was_not_begun_under_the_directorys_secret_is_not_cut_by_it` and
`intact_frames_whose_only_manifest_is_damaged_do_not_pass_for_lost` in `crates/storage/src/recording/tests/recovery.rs`.
