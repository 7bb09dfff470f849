# One bad unit made a recording impossible to export

Reports: none; found while trying `export` with hostile units.

**How it showed.** One unit of picture or sound that could not be decoded failed the whole export, with `--partial` too, and the error named no frame. By reading, a packet's number could put sound terabytes into the scratch file, an AV1 header
could ask for gigabytes of memory, and a saved frame that gave no picture at either end of a take was left out in silence.

**Cause.** Relays check a unit's checksum, not its contents, and the decoders' errors were passed straight up.

**Fix.** A track goes on at its next keyframe. The command names every saved frame that it could not show or sound, and fails unless `--partial` is given. A picture may have about four times the pixels of its tile,
which for AV1 is checked before decoding, and sound must lie within a minute of its frame.

**Tests.** `a_unit_that_cannot_be_decoded_is_named_and_spoils_no_other` and `mangled_units_of_either_codec_and_of_sound_upset_no_export` in `crates/media/tests/files.rs`,
and `an_export_names_saved_frames_that_it_cannot_show_and_fails_unless_it_may_be_partial` in `crates/cli/tests/cluster/serve/links.rs`.
