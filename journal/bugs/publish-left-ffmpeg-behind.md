# Ctrl-C on a waiting `publish` left ffmpeg holding the port

Reports: ingest-20.

**How it showed.** The next `publish` could not start.

**Cause.** ffmpeg notices a closed pipe only when it writes.

**Fix.** On Linux each child is killed when its parent dies (`crates/media/src/child.rs`, with one `unsafe` call). Other systems have no such signal.

**Test.** `a_publish_that_is_stopped_while_it_waits_for_its_input_leaves_no_ffmpeg`, in `crates/cli/tests/cluster/cameras.rs`.
