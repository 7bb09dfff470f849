# Revocations filled the recordings' disk

- **Found by** an independent test of known suspicions (known-23).
- **How it showed.** 2,500 revocations made `calls.jsonl` 117 MB, and the next camera saved nothing.
- **Cause.** Each change appended the whole record, and only a start compacted the file. The queue before a hung disk had no limit either.
- **Fix.** The file is written anew whenever it has doubled, and only each call's latest record waits.
- **Test.** `many_changes_of_a_large_record_leave_the_file_small_and_whole`.
