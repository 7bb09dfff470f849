# A stream whose metadata was not stamped 0 was refused as having no H.264

Reports: ingest-12.

**How it showed.** So was one with AC-3 sound.

**Cause.** ffmpeg made a text track of such metadata, and any codec that is not allowed failed ffprobe, whose complaint was thrown away.

**Fix.** Metadata is not passed on. A codec that is not allowed is named in the refusal.

**Test.** `metadata_may_have_any_timestamp` and `every_codec_of_sound_is_heard_or_refused_by_name`, in `crates/media/tests/inputs/pushed.rs`.
