# A certificate's mended chain was not reloaded

Reports: none; found by a tester of the operator's tools.

**How it showed.** A renewal left out the intermediate certificate, so newcomers could not connect. The operator mended the file, and nothing changed until each relay was restarted.

**Cause.** A file counted as changed only if its first certificate had.

**Fix.** The whole chain is compared. A chain around the same certificate keeps its pins, so it is taken without `--server-name` too. The file of `--ca` is still read only at the start, and the guide now says so.

**Tests.** `a_chain_that_is_mended_around_the_same_certificate_is_shown_without_a_restart`.
