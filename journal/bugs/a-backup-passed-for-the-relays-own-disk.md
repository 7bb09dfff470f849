# A backup passed for the relay's own disk

Reports: none; left open by the fix of recording-10.

A relay whose files had been put back from a backup answered for one that was down, and a read missed a take in silence. Two homes that had both been put back ended a take where their backups did.

The logs of a backup are what a power cut would have left, and after a power cut the cluster must be readable, also with one relay down. So the difference has to come from outside the logs.

The file system has it: a copy has another inode, birth time and time of last change, and no tool can set those. A small file, `origin`, now records its own. A relay that finds it changed, or missing beside logs of this
release, has its open takes second-hand, so that it neither ends them nor vouches for their ends unless the other home does. It asks every member to tell it all, and while a member that has not done so is silent, a read warns that whole takes may be
missing. Both outlast restarts.

It costs availability. A directory that was copied to another file system is taken for a backup too. If that happens to both homes of a take that has not ended, it needs `--partial` for good.
`hello` and `standing` have one new optional field each.

At first this also took [a `chown` for a backup](a-chown-was-taken-for-a-backup.md), and missed [a snapshot](a-snapshot-passed-for-the-relays-own-disk.md).

Tests: `two_old_disks_do_not_answer_for_a_relay_that_is_down`, `a_relay_that_caught_up_before_a_cut_does_not_make_up_for_a_restored_disk`, `homes_that_both_come_back_from_backups_do_not_end_a_take_there`,
`a_take_whose_homes_are_both_put_back_from_backups_is_fetched_only_as_a_part`, `a_copy_shows_however_it_is_put_back_until_the_relay_has_caught_up`.
