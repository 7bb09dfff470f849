# Where notes are listed from

Notes were listed from the catalog alone, which [left out those that only the archive had](bugs/a-listing-lacked-the-notes-in-the-bucket.md). Only the last option was built, and the others' figures are calculated.

| Option | For | Against |
|---|---|---|
| Ask the archive at each listing | No state | Two requests for each version that a call has ever had, 16 at a time. That is 15 s for 2,000 notes in a bucket 60 ms away, and a replay lists every three seconds |
| Ask it until the catalog has adopted the archive | No state | A `serve` that is put back from a copy begins no epoch, so its catalog says that it has |
| Adopt the archive at each start | The catalog ends up right | Each start reads the whole bucket, and nothing says when a cluster starts |
| Remember what only the archive has | Quick after a restore too | A second copy of manifests, which can go stale |
| **Ask it until the catalog has been seen to lack nothing** | One bit for each call, which is lost with the process and void with the epoch | After a restore, the calls that changed since the copy stay slow until `catalog rebuild` |

The bit must not be in the catalog, since a copy would bring it back.

The first plan failed every request while the archive was in doubt. That would have stopped an inspection's notes for an outage that recording rides out. A new note depends on nothing that the archive has, so it is added by the catalog alone. A change does depend on it, since it must outrank every version.

Another cluster that shares the archive can add notes to a call of the same name. So a list also [gets the names of the archive's takes](bugs/a-relay-left-out-another-clusters-notes.md), and clears the bit if the catalog lacks one.
