# A power cut leaves a recording that is never whole, and an ingest that cannot drain

**Found by.** an independent test of far regions and power cuts (regions-1). It is open.

**Wrong answer, for good. One ordinary fault:** an ingest loses power within a second of a camera's connecting. P262, P272, P238, P156.

The stream's folder came back with an empty `stream.json`. The ingest set it aside and kept it in `spools/CALL`. The camera returned, was saved, and the call was closed. Its recording stayed `ended: false`, with no `recording.finished`, for five minutes (`WAIT_S=330`), and was then `whole: false`. The ingest's drain exited with 1, "frames that are not saved yet were left alone", for a folder with no frame. Nothing ever removes it. After such a cut of `publish --record` of a pipe, each later `publish` of that call saved all its frames and exited with 1, "EOF while parsing a value" (one try, not in the script).

It repeated 3 times of 3, for 7 of 18 cameras. The control had none. An earlier script, with three cameras at once, missed the second in its one try.

**Cause.** `crates/publisher/src/spool/streams.rs:119` renames `stream.json` into place unsynced, and the syncer comes up to a second later. Any other sync on that disk commits the name without the data. Line 199 then fails on it at every start, and `folder.rs:111` counts the folder as unsaved input. `setup.json` (`stream_log/writer.rs:260`) is left empty in the same way.

**An untried fix.** Sync both before their renames, and remove a log that has an empty state and no pieces.

**Test.** `known_issue_a_power_cut_leaves_a_recording_that_is_never_whole`, which is expected to fail.
