# Retention erased what was not its own

**Found by.** Independent tests of known limits and of operations (known-7, operator-11), and one of two servers on one bucket.

**How it showed.** A new call's `keep_s` erased older recordings under its name. A second server erased the first one's recordings from their bucket.

**Cause.** Nothing said whose a recording was.

**Fix.** A visit notes its cluster's id, and when its call was made. Expiry leaves another cluster's visits and says so. A `keep_s` covers only those of its own call, and a name that is made from a title is first looked for in the archive, which costs a listing.

A take of 979a6056 that only the archive has names no cluster, and was at first not protected. It has a rank, so some catalog has had it. It now counts as another cluster's if this catalog has no record of it, or got that from the archive and has no older record of its call.
The record's revision, against that of `adopted`, shows where it came from. The first idea was to ask whether the epoch is the cluster's first, but 979a6056 did not store that.
So after a rebuild a cluster keeps its own old takes of calls that the API did not make, and says so (fixes-18). Counting all that a rebuild finds as its own mended that, and was undone, since it let a rebuilt cluster erase another's recordings. Nothing at all tells whose a take from before the catalog is, and keeping all those would end expiry for every cluster that has its archive to itself.

**Test.** `an_old_take_in_the_archive_expires_only_if_something_shows_it_to_be_the_clusters_own`, `a_cluster_expires_nothing_that_another_has_put_in_their_archive`, `a_call_does_not_own_what_was_recorded_earlier_under_its_name`, `a_new_call_is_not_named_as_a_recording_that_only_the_archive_has`.
