# What frames wait for, and what a disk remembers

These choices were made by reading the code. Only the chosen design of each was built, so the others have estimates and no measurements.

## Tombstones

A deletion of 1,000 takes put 2,000 syncs on the thread that writes frames, and [saving paused](bugs/one-deletion-stopped-all-saving.md) for 6 to 20 s.

| Option | For | Against |
|---|---|---|
| A second thread for tombstones | No pace to choose | A tombstone must follow its take's writes, and the store's state has one owner. The disk's queue would still be shared |
| Share all tombstones' syncs | Fastest deletion | The work ahead of a frame still grows with the deletion, as 1,000 files must be made and synced |
| **Eight for each group commit** | The wait has a bound, 80 to 160 ms at 10 ms a sync. The policy is in the recorder, where trials count it | At most 200 tombstones a second, and about 50 on a relay that writes many takes |

The first version left the catalog believing that a disk had a tombstone which was only waiting. That had been so before, and a queue would have made it likelier.

## Input that was safe

A [power cut tore a hole](bugs/a-power-cut-tore-a-hole-in-a-backlog.md) between a take's last synced frame and what its log still had.

| Option | Against |
|---|---|
| Release input only at synced checkpoints | After every plain kill, up to two seconds of encoding would be recorded twice |
| Sync every frame | A live call that keeps up would write all its video to the disk, which today it mostly does not |
| Sync frames whose capture time is old | That time is when a frame was due for encoding, so a burst's frames look new |
| **Sync frames that are over a second behind their log** | A stream that catches up writes its frames to the disk even while relays keep up |

## Losses that must outlast the catalog

A disk's memory is rewritten every second, so it cannot hold a list of takes.

- For [lost frames](bugs/a-moved-catalog-forgot-lost-frames.md), one flag would have failed every call's reads after each rebuild, even one that keeps the records. A sum of keys for each group of calls fails few calls, and shows whether the store still has the same records.
- For [the tally](bugs/a-new-note-hid-a-loss-in-the-archive.md), a sum of keys does not work, since nothing says which of a rebuilt catalog's records are the new ones. A stamp in each final manifest would be exact, but earlier releases' archives have none. Dates are in every manifest already, and leave the narrow gap that the bug's entry names.
