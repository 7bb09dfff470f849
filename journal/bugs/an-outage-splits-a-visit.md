# An outage of the catalog splits a visit

**Found by.** An independent test of the stored visits (fixes-10).

**How it showed.** Three takes began 2 s apart while etcd was down for 12 s. They became two recordings.

**Cause.** First commits that have waited out an outage are placed at once. Each survey leaves out the other takes that lack a place, so each can begin a visit, and visits never merge.

**Fix.** None yet. The takes can have different homes, so the store itself would have to order the placings of one call.

**Test.** `known_issue_takes_that_begin_in_an_outage_of_the_store_are_separate_visits`.
