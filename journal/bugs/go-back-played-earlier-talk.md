# *Go back* played talk from before the viewer came

Found by an independent test of the clients (clients-20).

**How it showed.** A guide talked for 8 s while the camera was away. A viewer joined 8 s after that, and heard it all by *Go back* once the camera had returned. Its live units of sound held the same bytes, unplayed.

**Cause.** Rights went by frames, but frames carry voices from long before. Stays were counted in frames too, so one began at the last frame before a dropout, and an absence within a dropout had no length.

**Fix.** A shard takes voices and late sound out of each unit before its live cache gets it. The camera notes for how many frames each voice has waited, and a replay for a live viewer has only those that came between two frames of one stay.
A stay begins only at a fresh frame, and a ticket says when its last one ended, on the call's clock.

A voice's place in the recording would have needed no new note, but after a stall that is up to 40 s later than when it was said. Withholding whole units would have silenced the camera too.

**Cost.** Each shard copies each unit of sound once, and a backlog of voices has up to six more bytes for each frame that it waited in. Live viewers are no longer sent every voice twice.
One who joins during a dropout cannot go back to any of its talk, nor can one who joins before a take to the talk of that take's first second. The note is the camera's, so a camera of an earlier release is covered only live.

**Tests.** `a_live_viewer_is_sent_none_of_the_voices_in_a_frame`, `only_one_who_was_there_throughout_can_go_back_to_what_was_said_while_the_camera_was_away` and `a_relay_can_tell_what_was_said_before_a_frame_however_late_it_is_carried`.
