# An old backup taints the bills

**Found by.** an independent test of the operator's tools (admin-6).

**Wrong answer, on the safe side. Plain use. P130 and P477.**

One relay's folder is put back from a backup that is over 32 of its restarts old. Nothing was lost, and etcd never failed. The bill of the call that was on said `may_be_short`, and so did the listing of all events from then on, by the code for 30 days.

It repeated in 2 runs of 2. The control passed, and so did a backup that was nine restarts old.

**Cause.** The folder's `seen.json` names a process that the catalog's marks have dropped (`server/src/events/reports.rs:24` and `87`), which passes for a catalog that has gone back.
By the code, the ledger's own marks, of 8 processes and by relay (`control/src/events/ledger.rs:177`), do the same at a catalog's restore soon after a folder was put back or renumbered. That may be what `load.py` met after a folder was cloned.

**Fix.** The catalog counts the processes that it has dropped from a relay's marks, and the folder notes how many the catalog had ever had. A catalog that has dropped at least that many has gone on, and one that has gone back has dropped fewer. Dates would have needed right clocks.
Reports that waited in such a backup count as repeats, since later processes have probably sent them. Only if they have usage does the bill still say `may_be_short`.

**Tests.** `a_folder_that_is_put_back_from_many_restarts_ago_taints_no_bill`, `reports_that_wait_in_an_old_backup_are_not_billed_again` and `a_catalog_that_has_gone_back_is_noticed_however_many_processes_it_had_dropped`.
