# A payload passed for a tombstone

Reports: recording-9.

After a torn write or a damaged head, recovery searched inside the frame for the next record, and believed any whose checksums fitted. A camera could put a tombstone there.

Each log file now has a random 32-bit mark in every head, in bytes that were zero, and only records with the first record's mark are believed. An intact head whose record passes
the end of the file ends the walk. A tombstone counts only at the start of a file.

A log's segments share their mark. Earlier logs have none, and neither has a first segment whose first head is damaged, unless [the relay's secret gives it](a-lost-first-sector-hid-a-log.md). What is found in those after damage gives no manifest but
the take's description, and displaces no other frame. Until a peer supplies the ended manifest, the relay does not vouch for the take's end. Which of its frames are believed was [settled later](a-false-frame-was-fetched-beside-true-copies.md). Such files are not added to.

Tests: `nothing_in_a_payload_is_believed_after_a_torn_write_or_a_damaged_head`, `in_a_log_without_marks_a_payload_changes_neither_the_manifest_nor_an_earlier_frame`,
`a_log_from_before_marks_is_read_and_goes_on_in_a_new_segment`.
