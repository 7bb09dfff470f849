# One report or post stopped all later events

**Found by** an independent test of known bugs and suspicions (known-35, known-36), and a review of the webhook.

**How it showed.** After a report of over 1 MiB, or one that was damaged in etcd, no call had events, and nothing was logged. A back end that answered 413 got the same post for ever.

**Cause.** Reports and events were cut by rows and not by bytes, and each lasting error was tried again unchanged.

**Fix.** Both are cut by bytes too. A damaged report is logged whole and passed over, with `may_be_short`. After a 413 the webhook posts half as many events.

**Test.** `long_names_fit_in_reports_and_events`, `a_damaged_report_holds_up_no_other_and_pages_say_that_they_may_be_short` and `a_back_end_that_finds_a_post_too_large_gets_smaller_ones`, in `crates/server/src/events/tests/storing.rs`.
