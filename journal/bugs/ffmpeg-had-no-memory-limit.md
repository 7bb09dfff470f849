# A small stream made ffprobe or ffmpeg take gigabytes

Reports: ingest-5.

**How it showed.** Six black 8K tracks in 89 kB took 1.9 GB, and a jump of an hour 1.6 GB.

**Cause.** ffprobe decoded every track, and ffmpeg made the silence for a jump all at once.

**Fix.** They are given one track of pictures and one of sound, and a gap takes no memory in the [timeline](drift-put-sound-seconds-late.md).
On Linux each also has `RLIMIT_DATA`: 900 MiB for ffprobe, and for ffmpeg 1,792 MiB and about 140 bytes a pixel
(at first 768 MiB, which was [too little](a-stream-that-grew-ran-out-of-memory.md)).

**Test.** `only_the_first_pictures_of_a_program_are_decoded`, in `crates/media/tests/inputs/pushed.rs`. `a_hung_prober_or_decoder_is_ended_and_each_has_a_limit_of_memory`, in `crates/cli/tests/cluster/cameras.rs`.
