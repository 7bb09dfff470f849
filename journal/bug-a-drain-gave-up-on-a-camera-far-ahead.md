# A drain gave up on a camera that was far ahead

Reports: none; found while pushing odd streams at the fix of ingest-8.

**How it showed.** A call that was over about 45 s behind its camera cut it off after 20 s. The camera began a take on another ingest, relays refused the rest of the old one, and the drain exited with 1.

**Cause.** The limit was fixed, however well the call was catching up. And a call that was behind for want of cores could not gain at all.

**Fix.** `catch_up.rs` judges every 20 s. The camera is kept while the call plays at least 1.5 times as fast as real time, for up to five minutes.
After one slower round the encoder lowers its size until it has that speed, even with `--keep-size`. After a second the call gives up.
The cost: such a drain takes longer, 105 s for a camera that is four minutes ahead, and its last part may be recorded smaller.

**What is left.** A camera that keeps its queue of 64 MiB full sends as fast as it is played, and a decoder that is too slow is not helped by a smaller size. Neither is ever caught.
To stop reading without closing would only move the loss into the camera, where the drain could not report it. To publish the rest as a later take would put the live camera out.
Only relays could mend it, by recording the end of a take that has been superseded. That was not tried.

**Test.** `a_drain_keeps_a_camera_that_is_minutes_ahead_until_it_has_caught_up` and `known_issue_a_drain_loses_the_rest_of_a_camera_that_outruns_it_and_moves`, in `crates/cli/tests/cluster/cameras.rs`.
`a_camera_is_kept_only_while_the_call_gains_on_it_and_not_for_ever` tries the rule, and `a_size_that_is_kept_is_given_up_only_for_an_urgent_source` the encoder.
