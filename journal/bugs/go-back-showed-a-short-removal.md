# *Go back* showed a viewer the seconds for which it had been removed

**Found by.** Reading the known issue that *Go back* shows the soft sphere of a few seconds before a viewer was let in.

**How it showed.** A viewer was removed and let back in within a second. Its ticket then had one stay, frames 81 to 297, so it could go back to all that was filmed meanwhile.

**Cause.** A new connection continues a stay that ended under 5 s ago, whatever has been decided since.
The known issue itself was a misreading. The stay of one who is let in already began 16 frames after the base's next keyframe, as `one_who_is_let_in_can_go_back_only_to_frames_whose_chains_begin_after_that` shows. Only a viewer whom nothing had kept out gets the chain from before it came.

**Fix.** A seat whose admission begins anew also begins a new stay.

**Test.** `one_who_is_soon_let_back_in_cannot_go_back_to_the_time_when_it_was_out` in `relay/tests/cluster/entrances.rs`.
