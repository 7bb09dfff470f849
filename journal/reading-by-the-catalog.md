# A read owes what the catalog says

A reader used to ask every member what it held, and then judge whether the silent ones could hide a take. With 2 relays of 100 down, neither of
them a holder, `list`, `fetch`, `verify` and `expire` all failed. One dead relay added 3 s to every read, and a list of 100,000 takes took 17 s.
Eight known cases gave a short read in silence, since no relay can know that there is no more.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| Who puts the answers together | The entry relay; **the client** | The relay then only forwards one page of one source, and keeps nothing between them. The client can turn to another relay for the catalog or the archive, in the middle of a listing too. It costs two more round trips |
| In which order it asks | Catalog, archive, holders; **catalog, holders, archive** | The first was the plan. In it, a frame that is uploaded and dropped between the last two answers is in neither, and the old reader listed the archive twice for that reason. Takes and frames only move towards the archive, so asking it last needs no second look |
| What a holder is believed about | Also what is saved; **only where frames are** | A holder that answers late knows of newer frames than one that answered early. That made frames look lost, and needed a second round of its own |
| A holder that is silent | Wait 3 s; do not wait; **wait 0.5 s once the others suffice** | Without a wait, the slower of two live holders would often be left out, and their copies would not be compared. `verify` still waits 3 s |
| A frame that is not where it was listed | Fail; look again for each; **look again until that is once in vain** | A long read can outlive all its holders, through repairs and drains. A take with a thousand real gaps must not be looked up a thousand times |
| What a page is | So many takes; **whole calls** | Ranks order the takes of a call, and `expire` joins them into visits. Neither works on half a call. A page ends where the first of the two sources stops, and the next reads both again from there |
| Two cameras with one number | Choose one; return both; **keep both, and have the reader name one** | Choosing needed proofs from all members, and leaves out frames that a camera was told are saved. Returning both was built first. A program that goes by a fetched file's take numbers then saw all 119 frames of a take replaced by a second camera's |

## What it takes

These are whole commands, five runs each unless one figure is given. Relays, etcd and the command shared three cores of a machine with a load average above 100,
so they are upper bounds. The takes are copies of one of three frames.

| Command | Among | Seconds |
|---|---|---|
| `list CALL` | 100,000 takes in the catalog | 0.06 to 0.11 |
| `list --limit 100` | The same | 0.11 to 0.15 |
| `list --limit 250` | The same | 0.22 to 0.29, and up to 0.54 in an earlier series |
| `list --limit 10000`, which is 40 pages | The same | 3.3, or 0.08 a page |
| `list CALL --archive` | 100,000 calls in a folder | 0.02 to 0.07 |
| `list --limit 250 --archive` | The same | 0.13 to 0.27 |
| `fetch`, and `fetch --partial` | 30 relays, of which two bystanders are dead | 0.12, and 3.2 |

A page took 0.04 s while holders were only greeted, so asking them has doubled it.

## What went wrong

- Pages first went through calls in the order of `CALL/`, as buckets list them, in the belief that the catalog's keys would too. They sort by the bare
  name. The two differ only in that `hall-2/` comes before `hall/`. So a bucket's page is completed with the prefixes of its last name.
- Holders' addresses came from the entry's member list alone, so a read failed if that list was older than the catalog. Other members are now asked for
  theirs, but only if frames are lacking without that holder.
- The second look also asked only listed holders. Two random trials then called frames lost that two running disks had: the archive's manifest was newer than
  the catalog. A third copy is listed late too. So the second look asks every member, which costs nothing unless a read is about to fail.
- With a share unmounted, `delete` used to notice that the take was missing from the empty mount point. That was luck: the archive is now listed a little
  later, by when relays have copied the take there anew. They now remember what they had copied to the share, and say so in their answer.
- A list of all calls first only asked whether holders were up, and took the catalog's word for what they held. It then showed third copies late, and lacked
  fields that scripts use. Holders now list each page's calls, as they do one call.
- Relays used to date an undated archived take when a listing showed it to them. Without that, takes of caaae12 would never have expired. They are now as
  old as their last manifest, by the store's clock.
