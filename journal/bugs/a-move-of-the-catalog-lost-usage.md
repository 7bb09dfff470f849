# A move of the catalog lost usage

**Found by** an independent check of a whole cluster's record (census-3).

**How it showed.** The relays were stopped in order during a call, and started on a new catalog as the guide says. Up to 17% of the viewers' seconds were never billed, and all events and visits said `may_be_short` from then on.

**Cause.** A relay's last reports were in the old catalog and on its disk, and not yet in the ledger's copies. The next process dropped them, since [its folder might be a backup](a-second-loss-drops-usage.md).

**Fix.** A relay that stops in order seals its folder with the inode and the time of change of `seen.json`. No copy has those. A disk's snapshot has, so the seal also names the machine's boot. So a process that finds the seal intact repeats the reports. [Waiting for the copies](../what-bills-cannot-know.md#a-folder-or-its-backup) was the other way.

**What is left.** A relay that was killed, or whose machine has rebooted, still loses those reports, with `may_be_short` (`known_issue_usage_is_lost_if_the_catalog_is_lost_again_just_after_a_crash`).
And the fix has a cost. If every disk is rolled back, without a reboot, to a snapshot from an orderly stop, and the catalog is lost, the calls that were open at that stop are billed again up to it, without `may_be_short` (`known_issue_a_rollback_of_every_disk_without_a_reboot_bills_a_call_again_in_silence`).

**Test.** `a_move_of_the_catalog_at_any_moment_of_a_call_changes_no_bill`, `no_usage_is_lost_if_the_catalog_is_lost_again_just_after_a_restart` and `reports_that_were_sent_are_repeated_from_a_copy_of_the_folder_only_once_the_catalog_had_them`. The last used to let the folder itself stand for a backup, and now copies it.
