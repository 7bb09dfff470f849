# One call's revocations broke the API and the ingest for other calls

Found by an independent test of what a back end relies on (bills-1).

**How it showed.** After about 960 revocations of long names, a call could not be locked or closed. The operator's list of calls then got 503, and another customer's camera was not shown.

**Cause.** A record was written twice in one request of at most 1 MiB, and a name could take 600 bytes of it. Its list of ends had no limit either. Reading the rooms of many calls failed at the first record that could not be written.

**Fix.** A record keeps a digest of each name, in 34 bytes, and whole names in earlier records are read as their digests. A record that does not fit twice is written once, with a pointer in the log.
A call can be ended or opened again 40,000 times, which is more than any earlier record could hold, and then gets 409. A record at all its limits thus fits.
Each call's record follows its room by itself, and the stewards try again those that fail.

**Tests.** `a_record_at_all_its_limits_is_stored_followed_and_closed`, `a_record_that_whole_names_have_filled_keeps_its_revocations_and_is_closed` and
`a_damaged_record_or_room_keeps_no_other_call_from_closing_and_follows_once_it_is_mended`.
