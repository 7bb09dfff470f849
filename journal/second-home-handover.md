# Replacing a second home that still answers

## The problem

A camera replaces its second home when that drains, holds up saving or shares the ingest's zone. It hung up on the old one at once. In trial 6002271 the ingest was cut off 41 ms later, and viewers froze for 760 ms.
That trial then passed or failed with every change in timing.

## The design

The old home is still sent the base, and is still named to relays as the second, until its successor has acknowledged the chain, or for a second at most (`crates/client/src/camera/predecessor.rs`).
Saving turns to the successor at once, so its pause is no longer. A thin uplink has no room for a third copy of the base, and breaks first as before.

A new home also takes the place of one that is silent before one that is only leaving. A camera had dropped a draining ingest and kept a dead second. That was seen in one trace, and has no test of its own.

## A wrong verdict

It was removed (d3079f20) and then put back. On relays with ample egress it gains nothing, because a new home links to the old one as soon as the camera dials it, and the playout delay hides the chain.

| The ingest's failure is swept over the change of homes | Breaking first | Making first |
|---|---|---|
| Eight relays, a camera 140 ms away: longest wait for the base, of 12 moments | 254 ms | 254 ms |
| Trial 6002271 as it now runs: longest gap, of 18 moments | 234 ms | 234 ms |
| `thin.toml`, seed 83: the ingest dies under a keyframe, 320 ms before the change | 653 ms | Under 500 ms |

The last row showed what it is for. A relay of ten bases needs 100 ms for each keyframe that it forwards, and the change made the new home begin all of them again.
