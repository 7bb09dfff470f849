# A take was called deleted while an archive in doubt kept it

Reports: none; found while attacking [the wait for such an archive](delete-did-not-wait-for-a-doubted-archive.md).

| How it showed | Cause | Now |
|---|---|---|
| "Deleted", while the archive that two relays rely on was down | Whether to wait for it was judged by the entry's archive, which was another | Each relay that relies on one says `awaits_archive` |
| "Deleted", by relays that had been started without the folder that they had copied to, or with an empty mount point in its place | Manifests said nothing of such a folder | `archived.mirror` says that frames were copied, and later that they were erased. The command fails as it does for an archive that is relied on |
| The share kept the frames even once it was mounted | A relay remembered having erased them, and not where | It forgets what it has done when the archive's identity changes |
| "The archive did not answer", though it had erased the take | After a failed listing the command waited for `archived.erased`, which such a folder never gives | `archived.mirror` ends that wait |
| After `delete --archive`, reads said "deleted" and the relays kept every frame | They heard of a tombstone only by uploading | A relay that lists the archive deletes those of its takes that have one |
| With over 64 takes whose manifests are all damaged, `delete` left the rest and exited 0 | A listing names 64 | With so many, commands fail and name them. Run `delete` again |
| Frames stayed for good after a deletion that was cut short | A take whose tombstone was damaged was skipped, and not swept | It is swept |

It costs one more manifest, written and passed on, for each take in an archive in doubt.

Tests: those of `crates/recorder/tests/recording/deleting.rs`, and `a_deletion_that_was_cut_short_is_finished_although_its_tombstone_is_damaged`.
