# A restored folder billed a call twice

**Found by.** An independent test of the operator's tools (tools-13).

**How it showed.** Folders were backed up while reports waited in them. After the call was billed, the catalog was lost and the folders were put back. A second `call.ended` billed all 20 s again.

**Cause.** Only the marks in the catalog show which reports have been sent.

**Fix.** Reports that an earlier process left are dropped if the catalog has lost what the relay had seen there, and pages say `may_be_short`.

**Test.** `a_restored_folder_bills_nothing_again_to_a_catalog_that_was_lost`.

**Cost.** If a relay restarts with unsent reports and the catalog is lost too, those are not billed. Nothing tells that case from the other.
