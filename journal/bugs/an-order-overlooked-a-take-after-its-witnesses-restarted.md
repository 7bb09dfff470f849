# An order overlooked a take whose witnesses had restarted

**Found by.** The design of [hosts and witnesses](../hosts-and-witnesses.md#the-rule), which named it as left.

**How it showed.** A take began without the catalog, its home was cut off, and the other relays restarted. A lock was then confirmed, and strangers still got in at the home. An order was also confirmed by the camera of an earlier take, while a later one was served beyond a partition.

**Cause.** A witness stood in for the catalog, and kept the hosts in memory alone. One that was no host even forgot them as soon as the home hung up. A camera's acknowledgement counted for whichever take there was.

**Fix.** See [witnesses with disks](../hosts-and-witnesses.md#witnesses-with-disks).

**Test.** `relay/tests/cluster/witnesses.rs`, and `an_order_overlooks_no_take_whose_witnesses_restart_before_the_catalog_returns`. That was the expected failure. Its relays are now also told which relay the catalog misses, as real ones are.
