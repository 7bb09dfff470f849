# An export left out the only copy of a picture

Reports: none; found while attacking the export of late sound.

**How it showed.** Pictures that had been shown again for their sound were left out as repeats, although their first copies were in a take that was deleted or not asked for, or had been skipped.

**Cause.** A repeat from before a take's first frame, or from between two neighbours in the file, was taken for one that the input had skipped, and such were left out on purpose.

**Fix.** A repeat is left out only if the file has a frame of its time (`export/places.rs`). The pictures that are skipped while a stream opens are no longer shown again, so they are not saved.
The cost: a repeat that is the only copy is where it was saved, after later pictures.

**Test.** `a_repeat_is_exported_if_its_first_copy_is_in_a_take_that_is_not`, `a_repeat_is_exported_if_its_first_copy_was_never_saved_or_was_skipped` and
`pictures_that_were_skipped_while_a_stream_was_opened_are_not_shown_with_its_late_sound`, in `crates/media/tests/inputs/late_sound.rs`.
