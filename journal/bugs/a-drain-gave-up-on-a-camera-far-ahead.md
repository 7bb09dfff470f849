# A drain gave up on a camera that was far ahead

Reports: none; found while pushing odd streams at the fix of ingest-8.

**How it showed.** A call that was over about 45 s behind its camera cut it off after 20 s. The camera began a take on another ingest, relays refused the rest of the old one, and the drain exited with 1.

**Cause.** The limit was fixed, however well the call was catching up. And a call that was behind for want of cores could not gain at all.

**Fix.** `catch_up.rs` judges every 20 s. The camera is kept while the call plays at least 1.5 times as fast as real time, for up to five minutes.
After one slower round the encoder lowers its size until it has that speed, even with `--keep-size`. After a second the call gives up.
The cost: such a drain takes longer, 105 s for a camera that is four minutes ahead, and its last part may be recorded smaller.

**A camera that is never caught.** One that keeps its queue of 64 MiB full sends as fast as it is played, and a decoder that is too slow is not helped by a smaller size. The rest of those was still lost, as was that of a camera
that moved by itself. To keep the camera waiting, unread, until all was saved was tried: it works for the first, but only moves a live camera's loss to where the drain cannot report it.

So relays now record the end of a take that has been superseded. A draining ingest says `draining` in its `homes`, and a home then keeps it apart from the call and gives its units to the recorder alone (`router/finishers.rs`).
The rest plays at 30 frames/s or more. If it needs another take, that gets the next number and not the calendar's, which would put the live camera out.
The cost: an optional field, two takes of a call that are recorded at once, and viewers do not see that rest. [What it sends as it is cut off](a-drain-discarded-a-cameras-last-pictures.md) belongs to the rest.

**Before the cut.** The next number was at first used only once `--drain-s` was over. A camera that had moved sooner was put out, live, when the rest needed another take. Now that holds from the signal on, for a stream that goes on with its connection.

**Test.** `a_drain_keeps_a_camera_that_is_minutes_ahead_until_it_has_caught_up`, `a_drain_saves_the_rest_of_a_camera_that_outruns_it_and_moves`, `a_drain_that_has_yet_to_cut_cameras_off_does_not_put_out_one_that_has_moved` and `a_drain_records_the_rest_of_a_camera_that_is_already_live_elsewhere`,
in `crates/cli/tests/cluster/cameras.rs`. `a_superseded_camera_that_drains_is_only_recorded_and_only_a_few_are_kept`, in `crates/relay/tests/cluster/hostile_cameras.rs`.
`a_camera_is_kept_only_while_the_call_gains_on_it_and_not_for_ever` tries the rule, and `a_size_that_is_kept_is_given_up_only_for_an_urgent_source` the encoder.
