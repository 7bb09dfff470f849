# The end of a take gave up its unsaved frames after ten seconds

Reports: none; found by a tester of the clients.

**How it showed.** Relays were paused for 25 s, and meanwhile the camera came back with another size. Of pictures 0-139 and 1000-1299, the MP4 had 9-41 and 1107-1299.
Nothing named the rest. A `publish` whose input ended in such a pause lost 38 of 100 frames.

**Cause.** The publisher waited 10 s for a take that had ended, and then dropped its camera with all that it kept. The next take's stream was
open by then, so the wait counted as the time that it takes to open, which is skipped.

**Fix.** A new take waits 1 s. The last take's camera then goes on beside it, and tells relays that it is `draining`, so that they record it though it is
superseded. If a relay has heard of the new take first and refuses it, it connects again. The wait is not skipped. The end of a call waits
for as long as frames are kept, as a drain did. A camera is stopped before it is dropped, so that it names what it gives up. The same run now gives 8-139 and 1006-1299.

**Cost.** In an outage, `publish` and a call of an ingest take up to a minute to end, and a camera that returns to that call waits as long.
Each earlier take has a thread and its own limit of 512 MiB meanwhile.

**What is left as it was.** A publisher that its user stops after a relay has said why it does not save, as with a full disk, waits 10 s. It now names the frames.
At first, any frame that was saved after the refusal made it wait the minute, and those from just before a refusal often are: `a_full_disk_is_refused_aloud_and_the_call_goes_on` failed 3 runs of 4. Now saving must have got past the refusal.
And the 10 s ran from the last save, so a refusal after a longer outage ended the wait at once. A relay that was paused during a sync refuses for a moment, which is the likely cause of one failure of
`a_publish_that_ends_in_an_outage_waits_while_frames_are_kept_and_then_names_them` in 117 runs. With slowed syncs, real processes lost 50 frames so in three runs of three, and none since. The 10 s now run from the refusal (`a_refusal_at_the_end_of_an_outage_has_time_to_pass`).
Waiting the whole minute there too was tried, and mends `known_issue_a_publish_that_is_stopped_on_a_full_disk_keeps_its_frames_for_ten_seconds`. It was not kept, since the older test of a full disk
demands an end within 45 s of one Ctrl-C, and then fails.

**Tests.** `takes_that_begin_in_an_outage_cost_no_frame_of_their_own_or_of_the_last`,
`a_publish_that_ends_in_an_outage_waits_while_frames_are_kept_and_then_names_them`.
