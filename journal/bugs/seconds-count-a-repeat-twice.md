# A recording's seconds count a repeat twice

**Found by.** Independent tests of the pool (fixes-42, among others).

**How it showed.** After a tiler's death, `seconds` was higher than the export's length, by up to the camera's keyframe interval.

**Cause.** The next tiler begins at the last keyframe. An export finds the repeat by marks in the frames, but a listing reads only manifests.

**Fix.** Still open. Three ways were weighed, and none was built. Having the next tiler skip what the last had saved would make it wait for the catalog. Having it declare how much the last had received would make `seconds` too low by whatever was not saved. Naming the last tiler's take, and the frame of it at which the repeat begins, is exact. That needs a new field in the pool's link, the manifest, the catalog's record and the archive.

**Test.** `known_issue_seconds_count_twice_what_a_new_tiler_has_repeated`.

**An unfinished attempt.** A manifest was given its take's place in the stream, so that a listing could leave out the overlap. That passed a test with made-up manifests, but recorders did not yet take the field from cameras, and it was never tried on real programs. It changes a message and a stored record, and was left out.

**Since then** manifests name their stream and its times, which [settles this](../whole-streams.md).
