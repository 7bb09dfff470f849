# Retention erased what was not its own

**Found by.** Independent tests of known limits and of operations (known-7, operator-11), and one of two servers on one bucket.

**How it showed.** A new call's `keep_s` erased older recordings under its name. A second server erased the first one's recordings from their bucket.

**Cause.** Nothing said whose a recording was.

**Fix.** A visit notes its cluster's id, and when its call was made. Expiry leaves another cluster's visits and says so. A `keep_s` covers only those of its own call, and a name that is made from a title is first looked for in the archive, which costs a listing.

A take of an earlier release names no cluster, and was at first not protected. It now may be another's if this catalog has no record of it, or got that from the archive and has no older record of its call.
979a6056 did not mark such records, so their revisions are compared with that of its `adopted`. Writing that key anew made all the cluster's own old takes look foreign, after a rebuild (fixes-18) and even after a plain upgrade (tools-24).
So the key now keeps its first revision, and later records are marked. The upgrade also places the old takes, which puts the cluster's id into the archive. An owner's tag wins there over that of a cluster which has only found the take.

**What is left.** If 979a6056 itself rebuilt the catalog, or there was none, the catalog and the archive are the same whoever recorded the take. Counting all that a rebuild finds as its own was tried and undone, since it erased another's recordings.
Having clusters sign in at the archive fails too, since one of an earlier release does not. Such takes are kept, until the operator says with `--unclaimed` that the archive is not shared.

**Test.** `no_cluster_expires_what_another_has_archived_without_a_catalog`, `a_clusters_own_old_take_expires_after_an_upgrade_and_any_later_rebuild`, `an_upgrade_tells_the_archive_whose_an_old_take_is`, `an_old_take_in_the_archive_expires_only_if_something_shows_it_to_be_the_clusters_own`, `a_cluster_expires_nothing_that_another_has_put_in_their_archive`, `a_call_does_not_own_what_was_recorded_earlier_under_its_name`, `a_new_call_is_not_named_as_a_recording_that_only_the_archive_has`.
