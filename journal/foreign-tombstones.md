# Which of another cluster's deletions hold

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
| **Obey a foreign one only if we got the take after it was written** | None, while clocks are right |

The first guess was that the cluster's id would be enough. But 2 and 3 bring the same files in the same order, and no message passes between the clusters. Only dates tell them apart.
So a tombstone has its cluster's id and its date, and a record has the date of its import. Story 1 needs no clock, since a take that was recorded here has no such date.

A tombstone of 979a6056 has neither. Rewriting up to 131,072 of them would take as many syncs, so a folder lists those that it has at its first start. One that comes later is foreign, and is dated by its file.

The store moves a foreign tombstone aside while it loads, before the recorder can pass it to a peer or the archive. That needs no catalog, so a start never waits for one.

## What it costs, and what is left

- A start reads each tombstone twice. A record is one byte longer, or seven if it was imported.
- In story 3 the take is listed until its tombstone has been judged, a second or so after the last rebuild.
- Story 2 loses the take if the source's clock is behind by more than the time between the import and the deletion.
- A rebuild loses the date of the import, and the take is then kept. So story 3 fails if the catalog is lost in its middle.
