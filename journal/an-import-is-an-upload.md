# An import is an upload

**`recording import` sends a fetched file as a camera would, and a relay reads no log that another folder has written.** This replaces [the judging of other clusters' tombstones](foreign-tombstones.md).

## The problem

Recordings were imported by copying logs or whole folders. Those also hold tombstones, and a take has the same name in both clusters. So the importer had to decide whether the other cluster's deletion came before or after the import, from file dates and two clusters' clocks.
Four expected failures showed it deleting one of our own recordings, bringing back a deleted one, and withholding a good one.

## Options

| Option | Outcome |
|---|---|
| Sign and date tombstones better | Rejected. Earlier releases wrote neither, and a copy resets a file's date |
| Ignore every foreign tombstone | Rejected. A folder that missed a deletion then brings the recording back |
| Let the source decide, by reading from it | Chosen. A fetch has only what the source has not deleted, and the upload gives each take a new name |

The upload goes through a temporary spool, from which the publisher saves it as it would after a crash. That costs one copy of each take on the importer's disk, and needs no new message, right or path into the catalog.
Reading frames straight from the file would save that copy, but needs a second kind of spool.

The new name is a hash of the old one, the saved frames and the first frame's bytes. So an import that is cut short can be run again. A random name would have left half a recording beside a whole one. The stream gets a new name too, since a file may be a backup of a stream that this very cluster has deleted.

## Logs that are copied in anyway

A log's mark already followed from a secret of its folder. A log with another mark now counts as unreadable, for which all the handling existed: it is left alone, reads of its call fail if the catalog lacks it, and `status` says so.
Refusing to start was the alternative. That would mean reading every log before taking calls.

Logs from before the secret, and those that fd232922 imported, are listed at the first start. The first design listed everything that was there, which would obey a foreign tombstone that was copied in just before the upgrade.
A tombstone that is named by its camera is now never listed while the folder has a secret, and a relay writes its own tombstones with its own mark, also for a listed log. To refuse a tombstone loses nothing, since the catalog has the deletion too.

One case is left. A tombstone of a take from before 979a6056, copied in before the first start of this release, is obeyed. Such a log is named by its number alone, and may have no mark at all.

## Stored data

A take that fd232922 withheld is read as any other. Its frames are still there, and the other choice would erase them. A take that it imported keeps the note that makes it the importer's to expire.
