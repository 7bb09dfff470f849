# A front dropped what its tiler never saved

**Found by.** An independent test of the connectors and the pool (feed-5).

**How it showed.** A tiler with a full spool and no relay was drained. It said that 353 frames were not saved, and told its front that the share was settled. The front erased the only copy.

**Cause.** A tiler inferred that a share was saved from a closed log and an empty spool, and a full spool looks empty too. Frames that the camera gave up were also reported as saved.

**Fix.** A live share is settled only by relays' receipts, or by its take's tombstone, and a take's saved part ends at its first frame that was given up. If the take goes on behind such a hole, the tiler hangs up, and the front has the rest recorded again. An export puts that rest inside the take whose hole it fills. A backlog that a tiler sets aside goes to another. [The design](../what-settles-a-share.md) has the options.

**Test.** `what_a_tiler_with_a_full_spool_gives_up_goes_to_another`, `what_a_tiler_gives_up_in_the_middle_of_its_take_is_recorded_and_exported_in_its_place`, and `so_it_is_with_full_spools_stalls_at_an_end_and_silent_cameras`.
