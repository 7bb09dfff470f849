# A recording was `whole` although a drain had left some of it

**Found by.** A reading of the code, and then its test.

**How it showed.** A front whose spool took nothing was drained while its stream had no tiler. It counted the pictures in `dropped` and exited with 1, but the API called the recording `whole`.

**Cause.** Only a folder in a spool, or a take that had not been ended, kept a recording from being whole. These pictures were in neither.

**Fix.** The front names the stream in the catalog's `spools/CALL`, under an id that no spool has and so none removes. The recording then stands as that of a front which is lost with its spool: it ends after five minutes, can be exported and deleted, expires, and is never whole. A marker in the spool was the other option, but that spool has just shown that it takes nothing.

**What is left.** The entry stays for good, as that of a lost spool does. A front that cannot reach the catalog before it exits tells nobody. An export names the loss only if later frames follow it.

**Test.** `a_recording_is_not_whole_if_its_fronts_drain_had_to_leave_some_of_it`.
