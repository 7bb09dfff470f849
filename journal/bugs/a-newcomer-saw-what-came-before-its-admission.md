# A newcomer saw what came before its admission

Found by an independent test of the known issues (known-15, known-21).

**How it showed.** One who had knocked got the base from up to 7 s before it was let in, and by a snapshot sharp tiles from up to 15 s before.

**Cause.** Every chain begins at its last keyframe.

**Fix.** After a decision that lets someone in, or unlocks the call, the ingest adds its next frame to the decisions as a *threshold*, and asks the camera for keyframes from there on.
A session that comes in under such a decision reads the cache as if it held nothing earlier. That one place covers the feed, the planner and snapshots. Its stay, for going back, begins 16 frames after the new keyframe of the base, when every tile has had one.
We did not put the frame into the ticket, since a removed viewer can keep an older one. Nor does each shard take its own newest frame, unless the ingest stays silent for 2 s: a shard that is still pulling the chain would take an old one.

**Test.** The tests in `crates/relay/tests/cluster/entrances.rs`. `every_track_soon_has_one_keyframe_when_its_chain_is_to_be_renewed` covers the encoder.

**Cost.** Each such decision costs every track a keyframe, spread over 16 frames. A turn of the head still asks nothing of the camera. With a camera that ignores the request, the newcomer waits for its next keyframe. Frames that were on their way to the ingest count as later.
