# Recording at the level that the uplink carries

## The problem

A recording was the top level, so an uplink below it saved nothing. Following the uplink is harder than it looks. Keyframes are staggered, so at any frame
nearly every tile of the new level depends on units that were not recorded. And a fall is known only after some frames have already been half sent.

## Crossing a change of level

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Force keyframes | A burst of several frames' worth just as the link has fallen. Pre-encoded sources cannot |
| Stay on the old level until each new track has had a keyframe | Up to 128 frames of a level that no longer fits, and that a live encoder has stopped making |
| Always record the lower levels too | 53% more disk, for good |
| One recording for each level | Its first frames must be whole back to the oldest keyframe, and every reader must join them |
| The camera sends the chains again | 6 Mbit through the 3 Mbit/s that a fall to 16 leaves: 2 s late |
| **The frames after a change carry their chains** | |

The lower levels were flowing all along, so each recorder keeps their newest chains in memory, and a frame whose parents precede the change is stored with them.
The rule needs nothing but the frame and the start of its run. So two or three frames store the same ancestors, all replicas are identical, and copying, repair and the archive
need not know of levels. The cost is that the second home is sent every level, not one.

## Who decides, and when

A mark in the base's header would have been the simplest, but it is fixed at capture. Every fall would then leave some frames owing a level that was dropped, to be sent
through what the fall has left. So the camera decides once the ingest has acknowledged a frame, and tells the recorders, which wait for that. The decision is never changed.
A frame is saved about 300 ms after capture, on an RTT of 50 ms. A frame that is undelivered after 1 s gets a level that the idle bandwidth can catch up with.

`sim` of `site.toml` saves 99.8% of the carried cameras' frames within 1 s, and 99.97% at the uplink's level or better.

## Recording against viewers

Between 93 and about 105 Mbit/s, an 8K camera's tracks nominally fit, but not with headers and the base's second copy. Either the recording or the viewers must yield:

| At 100 Mbit/s | Turns within 150 ms | Recorded level |
|---|---|---|
| Drop the least watched tiles of the middle level | 84 to 90% | Top |
| Drop the least watched tiles of the top level | 97 to 99% | Middle |

The second was chosen, since a middle tile frees only a third as much and most viewers are sent that level. The `saving` guard asks for the top level there, and fails.

With `--record=top` the recording goes before the middle level, but not before the low: putting it first at 80 Mbit/s left 30% of the view bare. If it does not fit beside the low level,
it is not sent live at all, and goes as backlog, oldest first. Trial 101322, whose top level alone fills its uplink, used to save nothing and now saves late.

## Still open

In trial 6000901053 saving pauses for 6.9 s after a wipe. The ingest's trunk then estimates 13 to 20 of 26 Mbit/s, probably because the camera's other trunk is sending
backlog and looks like a competing flow. The allocator drops top tiles, which adds to the backlog. With dropping turned off that trial passes, which one trial
cannot tell from luck. One congestion controller for both trunks (as in RFC 8699) would remove the suspected cause.
