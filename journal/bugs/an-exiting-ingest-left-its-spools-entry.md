# An exiting ingest left its spool's entry in the catalog

**Found by.** `a_draining_tiler_hands_its_calls_on_and_a_draining_front_waits_and_each_frame_is_saved_once`, once, on an overloaded machine.

**How it showed.** Every frame was saved and both drains succeeded, but the recording did not end.

**Cause.** By reading, since that run's catalog was not kept. A call's ingests share one key, and one whose write lost to another's left it to its next turn. An ingest that exits has none.
A tiler now makes its entry just when its front removes its own, so the two meet more often.

**Fix.** A write that loses is made again at once.

**Test.** `ingests_that_report_at_the_same_moment_each_remove_their_entry`.
