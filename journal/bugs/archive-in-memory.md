# Relays dropped frames for an archive in their own machine's memory

Reports: none; found while trying to break the fix of archive-2.

Three relays on one machine had a tmpfs as their archive. All dropped their frames, and a reboot lost all 179 that were saved. So would a mount of the machine's own NFS export, or a FUSE or bcachefs file system on its disks.

A folder counted as another machine's unless it was on a list of local kinds.

Now it counts as the relay's own unless the mount table shows a cluster file system, or NFS or SMB from an address that is neither this machine's nor a member's. Other shares, such as those through FUSE or a local tunnel,
now need `--trust-archive-disk`. The NFS and SMB cases were tried on lines of a mount table, not on real mounts. A relay in a container cannot know its host's other addresses, which was [mended later](archive-on-a-relays-host.md).

Tests: those of `crates/storage/src/recording/archive/mount.rs`, and `a_share_that_is_served_from_a_members_address_is_no_replica` in `crates/recorder/tests/recording/doubt.rs`.
