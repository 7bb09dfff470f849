# An archive that was given up stopped the events

**Found by** an independent test of the operator's tools (ops-7).

**How it showed.** The relays went on without their lost archive. Events and visits got 503, and a webhook that was behind got nothing more.

**Cause.** The log still said that events had moved, and a reader waited for a relay with an archive.

**Fix.** If the catalog is ready and no relay has an archive, that counts as empty. A reader then meets a gap, says `may_be_short`, and goes on. A relay that is only down still counts as having one.

**Test.** `an_archive_that_is_given_up_is_empty_and_one_that_is_out_of_reach_is_an_error`, in `crates/server/src/events/objects.rs`. `an_archive_counts_as_given_up_only_if_no_relay_has_one_whether_or_not_it_is_up`, in `crates/catalog/tests/catalog/marking.rs`.
