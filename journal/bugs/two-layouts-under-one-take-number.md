# Two layouts under one take number killed a relay

Reports: relay-1.

**How it showed.** With one call's tokens, every relay exited on an index out of bounds.

**Cause.** A shard could get a take from a router that was then dropped, and a catalog from its successor, to which the camera had
declared the same number with fewer tiles. The cache checked only the catalog's take number.

**Fix.** The cache keeps a catalog only if it fits the cache's own take. That costs one pass over each catalog on each shard.

**Test.** `stale_homes::a_take_that_is_declared_again_with_fewer_tiles_does_not_panic`.
