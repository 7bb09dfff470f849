# A lost tiler took with it all that it had not saved

**Found by.** an independent test of the known bugs (known-20).

**How it showed.** A tiler was without relays for 8 s, died and stayed away. The export lacked 107 pictures, although the front had the camera throughout.

**Cause.** The front forgets what a tiler has taken, and not what it has saved.

**Fix.** The front keeps [the stream's log](../one-log.md) until it is saved, and lends what a tiler never saved as a backlog.

**The first attempt.** A tiler told its front the time of the stream's oldest picture that was not on two relays. The front kept the stream from the keyframe before that, up to 128 MiB for each camera and 1 GiB in all, and gave it to the next tiler if this one stopped answering.
The export then had every picture, unless the camera had left before the tiler was lost.

**Why it was undone.** The next tiler took the old part for the camera's present. We had put that down as a small cost, which was wrong. An independent test of the fixes showed two new bugs.

- Old pictures were shown live (fixes-45). With one of two relays down, a viewer joined at picture 271. When the tiler died, it was sent pictures 40 to 58, which were filmed 23 s before it was let in.
- `seconds` counted a whole outage twice (fixes-42). A tiler that had only paused saved its own copy too, and the API said 44.1 s for 28.1 s.

The old bug needs a spool that never returns, loses nothing that was confirmed as saved, and is named by the export. The leak is silent and cannot be taken back.

**Test.** `a_tiler_that_is_lost_with_its_spool_costs_no_picture` and `nor_does_one_that_is_lost_after_its_camera_has_left`.
