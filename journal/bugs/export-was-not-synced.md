# Export said "Wrote" of a file that was not on disk

Reports: archive-22, and the last item of recording-17.

**How it showed.** A loss of power after `export` and `delete` could leave an empty MP4 and a tombstone.

**Cause.** `export` synced nothing, and `fetch` not the folder.

**Fix.** Both sync the file, rename it, and sync the folder.

**Test.** `an_export_and_a_fetched_file_are_on_disk_before_the_command_says_so`, in `crates/cli/tests/cluster/serve/links.rs`, which reads the system calls.
