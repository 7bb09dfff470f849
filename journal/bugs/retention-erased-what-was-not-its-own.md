# Retention erased what was not its own

**Found by.** Independent tests of known limits and of operations (known-7, operator-11), and one of two servers on one bucket.

**How it showed.** A new call's `keep_s` erased older recordings under its name. A second server erased the first one's recordings from their bucket.

**Cause.** Nothing said whose a recording was.

**Fix.** A visit notes its cluster's id, and when its call was made. Expiry leaves another cluster's visits and says so. A `keep_s` covers only those of its own call, and a name that is made from a title is first looked for in the archive, which costs a listing. Takes of earlier releases that only the archive has name no cluster, and are not protected.

**Test.** `a_cluster_expires_nothing_that_another_has_put_in_their_archive`, `a_call_does_not_own_what_was_recorded_earlier_under_its_name`, `a_new_call_is_not_named_as_a_recording_that_only_the_archive_has`.
