# After a camera's power cut, saved frames were named as lost

**Found by.** An independent test of the recording core (saved-12).

**How it showed.** The next `publish` called saved frames lost, exited with 1, and could not end the take.

**Cause.** Checkpoints are synced and frames are not. A resumed take believed its spool alone, and so also ended before its last saved frame.

**Fix.** It learns what is saved from its homes' manifests, ends after that, and names what is left over only once the catalog has that end.

**Test.** `frames_that_a_power_cut_took_from_the_spool_are_not_called_lost_if_they_were_saved`.
