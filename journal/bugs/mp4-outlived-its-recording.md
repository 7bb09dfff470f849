# A deleted recording's MP4 could still be downloaded

Reports: archive-13.

**How it showed.** After a deletion that failed part way, or one by `recording delete`, the MP4's link worked for a day and nothing could remove it.

**Cause.** The file was removed only after a deletion through the API had wholly succeeded.

**Fix.** It is removed first. Each download, and the server's round of every ten minutes, asks the relays whether a take of it has been deleted. A deletion tries every take before it reports an error.
The cost: a listing for each download, and 503 while no relay answers.

**Test.** `an_mp4_goes_with_its_recording_however_that_is_deleted`, in `crates/cli/tests/cluster/serve/links.rs`.
