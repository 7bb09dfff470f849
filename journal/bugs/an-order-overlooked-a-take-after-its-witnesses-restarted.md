# An order overlooked a take whose witnesses had restarted

**Found by.** The design of [hosts and witnesses](../hosts-and-witnesses.md#the-rule), which named it as left.

**How it showed.** A take began without the catalog, its home was cut off, and the other relays restarted. A lock was then confirmed, and strangers still got in at the home. An order was also confirmed by the camera of an earlier take, while a later one was served beyond a partition.

**Cause.** A witness stood in for the catalog, and kept the hosts in memory alone. One that was no host even forgot them as soon as the home hung up. A camera's acknowledgement counted for whichever take there was.

**Fix.** See [witnesses with disks](../hosts-and-witnesses.md#witnesses-with-disks).

**Test.** `relay/tests/cluster/witnesses.rs`, and `an_order_overlooks_no_take_whose_witnesses_restart_before_the_catalog_returns`. That was the expected failure. Its relays are now also told which relay the catalog misses, as real ones are.

## What the fix broke

**Found by.** An independent test of the fix (twice-2, twice-3 and twice-6).

**A finished take left orders pending (twice-3).** A witness that is no host loses its link once the take is cleared, so it never heard of the finish. It stored the hosts when the catalog returned, and nobody deleted them. Once the homes had forgotten the finish, any dead host held up the call's orders. The homes did not store the finish either, since the router that replaces an idle one forgot that the catalog was behind.
Now a home that has asked the witnesses dials them again for two seconds after the finish, and the replacing router goes on trying to store it. A witness that misses those seconds still stores the hosts. If the catalog is also out for more than two minutes after the finish, they stay until the next take.
The tests are `a_take_that_began_and_finished_without_the_catalog_holds_up_no_order` and `a_finish_reaches_the_catalog_as_soon_as_that_returns`.

**An upgrade left orders pending (twice-2).** Release 0.5 wrote no `decisions.json` until something was decided, and a missing file was taken for a new disk. A folder's stamp now says whether that file is expected, and a folder with an earlier stamp is given an empty one. Trusting any stamp would have been wrong: a new folder is stamped before its file is written, and a file can be lost.
The test is `a_folder_in_which_release_0_5_decided_nothing_is_no_new_disk`.

**A lock overlooked a take after new disks (twice-6).** Most witnesses restarted on new disks while the catalog was out of reach and the homes were cut off. After the catalog had returned, a lock was confirmed that did not hold at the homes. A relay with a new folder waits for the catalog before it starts, so its roster never saw the outage, and believed at once that nobody was down.
A new disk now believes that a relay is running only once that has had [another heartbeat](../hosts-and-witnesses.md#heartbeats-as-proof). The test is `a_disk_that_replaces_another_is_new_however_late_the_catalog_misses_a_relay`.
