# Sound was skipped with repeated pictures

Reports: ingest-7.

**How it showed.** When a camera left out pictures, or a still picture was held up, 1.5 s of speech were missing.

**Cause.** After a wait, each frame whose picture equalled the last was skipped, with its sound.

**Fix.** The [timeline](drift-put-sound-seconds-late.md) knows which frames have neither a picture nor sound of their own, and only those are skipped. While pictures are missing, sound goes on 1 s late with the last one.
A stall counts only if the camera itself sent nothing, and not if the decoder was slow.

**Test.** `sound_is_kept_while_pictures_are_left_out`, in `crates/media/tests/inputs/pushed.rs`.
