# A power cut tears a hole in a backlog that was safe in the spool

**Found by.** an independent test of far regions and power cuts (regions-2). It is open.

**Loss of spooled input. One fault, while a backlog is being encoded.** P156 ("at most the *last* two seconds"), P85, P155.

The whole stream had been synced in the spool. Power was cut while the ingest encoded it. Pictures from its middle were gone for good. The export names the gap, and the API says `whole`. The hole is what is encoded in up to a second or two, so it grows with the encoder's speed. One cut alone, of an ingest that reached no relay and was working off a burst, lost 0.4 s that had been on its disk for 4 s.

It repeated 3 times of 3, with 1.5 to 2.1 s lost to two cuts, on busy cores. So it is the place of the loss that breaks P156, and not yet its size. The control, with kills, lost nothing.

**Cause.** `crates/publisher/src/spool/streams.rs:344` releases a frame's claim once the frame is *written* to the take's folder, as the live path does. The log's `kept_s` is then synced and its segments are removed, while the frames are synced only at a checkpoint, and only if `lag > checkpoint_interval` (`crates/client/src/camera/uploader/spooling.rs:46`).

**An untried fix.** Release claims only up to the last synced checkpoint.

**Test.** `known_issue_a_power_cut_tears_a_hole_in_a_spooled_backlog`, which is expected to fail.
