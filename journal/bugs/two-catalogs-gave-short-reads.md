# Two catalogs in use gave short reads

**Found by.** The work on [one catalog in force](../one-catalog-in-force.md), which left it open.

**How it showed.** Half of the relays had moved, and the former etcd came back. The others only logged that, and their reads could succeed without what the moved ones saved.

**Cause.** A node gives its catalog up only for a majority, since [one relay's word once stopped a cluster](../one-catalog-in-force.md#a-wrong-first-version). With fewer it did nothing.

**Fix.** A node that finds relays on another catalog notes that in their records. Reads fail while two have that note, until they return or are given up. One alone cannot confirm a frame that no disk of this catalog has.

**Cost.** Two relays with wrong settings fail all reads. The note takes a few seconds to be written.

**Test.** `reads_of_a_former_catalog_fail_while_half_of_the_relays_use_another`, `reads_fail_while_two_relays_use_another_catalog_until_one_is_back_or_given_up`.
