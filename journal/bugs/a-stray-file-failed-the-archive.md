# One stray file in an archive folder failed listings and expiry

**Found by.** An independent test of users' reports (reports-8).

**How it showed.** With a file named `Icon` and a carriage return in the folder of a call, `list` and `expire` said that the archive did not answer.

**Cause.** The object store library fails a whole listing at a name that is no valid path, and its stream cannot go on after an error.

**Fix.** A folder is listed with `read_dir`, which passes over names that no object can have.

**Test.** `files_that_others_leave_in_a_folder_hide_no_take`. The test of a full archive now fills a real folder, in place of a store in memory that claimed to be one.
