# A camera could fill the ingest's memory while it was probed

Reports: ingest-4.

**How it showed.** 1 GB of tags that ffprobe skips grew the ingest by 1 GB.

**Cause.** Every byte given to ffprobe was kept for the decoder.

**Fix.** Only pictures and sound are kept, and at most 64 MiB of them (`input/push/window.rs`). ffprobe is given half a second of them at once.

**Test.** `however_much_a_camera_sends_only_so_much_is_kept`, in that file.
