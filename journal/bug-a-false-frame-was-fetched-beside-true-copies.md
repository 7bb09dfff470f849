# A false frame was fetched beside true copies

Reports: none; left open by the fix of recording-9.

A damaged log from before marks can yield a frame that was part of a payload. `fetch` and `export` read one copy of each frame, and so could return that one while other holders had the true frame.

A relay now lists a take as `is_doubtful` if any of its frames were found after damage with no mark to go by. Every copy of such a take is read and compared, and a difference fails the read. That read is up to three times as long.

If no true copy is within reach, nothing tells the false frame from a true one that follows damage: the two files can be the same, byte for byte. That stays `known_issue_a_damaged_log_without_marks_takes_a_frame_from_a_payload`.

Tests: `a_fetch_compares_every_copy_of_a_take_whose_log_may_have_a_frame_from_a_payload`, `a_frame_that_may_be_from_a_payload_makes_its_take_doubtful`.
