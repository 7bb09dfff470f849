# Backups of every folder bill a call again

**Found by.** an independent test of the fix for a second loss of the catalog (moves-3). It is open.

**How it showed.** The relays were stopped just after a call's end, and their folders were backed up. They started again, and the call was billed. Later all folders were put back and the catalog was lost. The webhook got a second `call.ended` with a new id, for 0.3 s of the call's 2.5 s, and with `may_be_short`. Release 0.5 does the same.

**Cause.** Nothing that is left remembers the first bill, and the backup's ledger still has the call open.

**Fix.** For a while the second bill was for the whole call and did not say `may_be_short`. [That is mended](a-second-loss-drops-usage.md). For the rest, [no fix is possible within the cluster](../what-bills-cannot-know.md#a-folder-or-its-backup).

**Test.** `known_issue_backups_of_every_folder_bill_a_call_again`, which is expected to fail.
