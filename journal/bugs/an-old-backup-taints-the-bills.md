# An old backup taints the bills

**Found by.** an independent test of the operator's tools (admin-6). It is open.

**Wrong answer, on the safe side. Plain use. P130 and P477.**

One relay's folder is put back from a backup that is over 32 of its restarts old. Nothing was lost, and etcd never failed. The bill of the call that was on said `may_be_short`, and so did the listing of all events from then on, by the code for 30 days.

It repeated in 2 runs of 2. The control passed, and so did a backup that was nine restarts old.

**Cause.** The folder's `seen.json` names a process that the catalog's marks have dropped (`server/src/events/reports.rs:24` and `87`), which passes for a catalog that has gone back.
By the code, the ledger's own marks, of 8 processes and by relay (`control/src/events/ledger.rs:177`), do the same at a catalog's restore soon after a folder was put back or renumbered. That may be what `load.py` met after a folder was cloned.

**An untried fix.** Tell a process that has been dropped from one that was never known, as by its date.

**Test.** `known_issue_an_old_backup_taints_the_bills`, which is expected to fail.
