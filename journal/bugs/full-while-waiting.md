# A named viewer who waited for the camera was told that the call was full

Reports: player-14.

**How it showed.** The notice stayed until the camera started.

**Cause.** A shard refuses a name for 1.5 s after it has asked, and a waiting viewer asks again sooner. The next `waiting` was dropped as a repeat.

**Fix.** A request that found no camera does not count. A refusal of under 2.5 s has the viewer try another relay, and is shown only if none has taken
it after 5 s. Any refusal that is shown clears the last notice.

**Test.** In `crates/relay/tests/cluster/`: `a_named_viewer_who_waits_for_the_camera_is_not_told_that_the_call_is_full`.
