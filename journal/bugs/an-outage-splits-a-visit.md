# An outage of the catalog split a visit

**Found by.** An independent test of the stored visits (fixes-10).

**How it showed.** Three takes began 2 s apart while etcd was down for 12 s. They became two recordings.

**Cause.** First commits that have waited out an outage are placed at once. Each survey left out the other takes that lacked a place, so each could begin a visit, and visits never merge.

**Fix.** The takes can have different homes, so the store orders them. A take that begins a visit writes `visits/HASH`, on condition that it is unchanged since the survey. One that loses is saved without a place, and surveyed again. A lock would have cost each first commit a round trip.

**Test.** `takes_that_begin_in_an_outage_of_the_store_are_one_visit_whatever_their_homes`.

**Cost.** Up to 4,096 empty keys. A key for each call was tried first, and outlived the call's takes. Visits that wait for a rebuild are stored one after another, at two a second for each call.
