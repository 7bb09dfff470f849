# Which of another cluster's deletions hold

This design has been replaced: [an import is an upload](an-import-is-an-upload.md).

An import [could delete our own recording, or bring back a deleted one](bugs/import-brought-deletions.md). Three stories must come out right.

1. We record a take, and another cluster deletes its copy. Ours stays.
2. We import a take, the source deletes it to make room, and we import the rest. It stays.
3. The source deletes a take while one disk is down, and we import that disk first. It goes.

| Rule | Fails |
|---|---|
| Obey every tombstone, as 979a6056 did | 1 and 2 |
| Set aside a foreign folder's tombstones of takes with records, which was the first fix | 3, and 1 and 2 for logs that are copied by hand |
| Obey only our own cluster's (not built) | 3 |
| Obey also the cluster that recorded the take (not built) | 2 |
| Obey a foreign one only if we got the take after it was written, which was the second fix | 2 if the source's clock is behind, and the frames are then erased |
| Never obey one for a take that we have (not built again) | 3 |
| **Withhold the take, unless the dates show that the deletion came later** | None erases anything. With a wrong clock, 2 needs a command |

The first guess was that the cluster's id would be enough. But 2 and 3 bring the same files in the same order, and no message passes between the clusters. Only dates tell them apart.
So a tombstone has its cluster's id and its date, and a record has the date of its import, as has the take's manifest. Story 1 needs no clock, since a take that was recorded here has no such date.

A tombstone of 979a6056 has neither. Rewriting up to 131,072 of them would take as many syncs, so a folder lists those that it has at its first start. One that comes later is foreign, and is dated by its file.

A date is no ground for erasing, though. The source's last write bounds its clock's error from one side only, which proves nothing if it stops soon after the deletion.
So a date may only keep a take. In every other case the record is marked, readers leave the take out and say so, and the operator keeps or discards it. Since that is harmless, it also serves where a date is missing.

The store moves a foreign tombstone aside while it loads, before the recorder can pass it to a peer or the archive. That needs no catalog, so a start never waits for one.

## What it costs, and what is left

- A start reads each tombstone twice. A record is one byte longer, or seven if it was imported.
- In story 3 the take is listed until its tombstone has been judged, a second or so after the last rebuild.
- In story 3 the frames stay on the disks until the operator discards them. The tombstone's file stays too, so that a new catalog withholds the take again.
- Story 2 has the take withheld if the source's clock is behind by more than the time between the import and the deletion, or if a date is lost.
- Beside an archive that relays do not rely on, the catalog never learns what that has. Tombstones of unknown takes then wait for good, and are judged again at up to 50 a second.
- Story 3 [can still fail](bugs/an-import-revived-a-deleted-recording.md) for takes of 979a6056.
