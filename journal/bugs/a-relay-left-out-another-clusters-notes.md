# A relay left out another cluster's notes

**Found by** its author, when [notes were first listed from the archive](../where-notes-are-listed-from.md).

**How it showed.** Two clusters shared an archive, and one added a note to a call of the same name. A relay of the other that had listed the call before answered 200 without it, until it restarted.

**Cause.** A relay that had once seen the catalog have all of a call's notes never asked the archive again.

**Fix.** A list, or a request for a note that the catalog lacks, first gets the names of the notebook's takes in the archive. That is one request for each thousand. A name that the catalog does not know has both read in full again.

If the archive does not answer within two seconds, the list goes by the catalog as before. Failing instead would stop every cluster's notes in each outage of its archive, for the sake of those that share one.

**Test.** `a_relay_lists_the_notes_that_another_cluster_adds_to_a_shared_archive`.
