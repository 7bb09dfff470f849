# A late answer made frames look lost

Reports: promises-3.

A read of a running take called a second of intact frames *lost* when a relay that did not hold them answered late. Its newer `saved` was compared with what the holders had said before.

If saved frames seem to be missing, the reader now lists their holders once more, and keeps `saved` as it was after the first round. That costs a second listing whenever frames really are missing.

Test: `a_relay_that_answers_late_makes_no_frame_of_a_running_take_look_lost`.
