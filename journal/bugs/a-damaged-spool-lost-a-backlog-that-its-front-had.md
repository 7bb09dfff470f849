# A backlog was lost in a tiler's spool, although its front had it

**Found by.** A reading of the code, and then its test.

**How it showed.** Half of a backlog's frames were overwritten in its tiler's spool while the relays were down. The front dropped its copy, and the export had 19 of 40 pictures.

**Cause.** A tiler called a backlog saved once its folders had gone. A take's folder also goes when its damaged frames have been given up.

**Fix.** A frame that is given up, or a log that no longer reads back whole once it is encoded, marks the share before its folder goes. The tiler then reports trouble with its spool, and the front lends the backlog again.

**What is left.** The tiler does not hear of the loss if another process that shares its spool's folder saves the take, or if somebody removes the folder. A receipt for each frame would cover both, but a tiler gets none for what another process has saved.

**Test.** `a_backlog_that_is_damaged_in_its_tilers_spool_is_lent_again`. Damage to the log has no test of its own.
