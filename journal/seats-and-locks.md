# A lock names its seats

**The problem.** A ticket said until when its bearer counted as being in the call, when it had entered, and its last five absences. A relay compared those with the time of the lock.
Each cut or wrong clock gave a new way to misorder the two, and each fix added a field. Ten known issues came of it, and in four the wrong person got in. In a call of over 40, the guide could not see who passed the lock.

**Decided.** Each admission has a number. A lock is a set of numbers, anyone else knocks, and the guide can search the set. One rule can then be checked: *in a locked call, everyone who can get in by a shared link is on the guide's list.*

## Where the set comes from

| Option | Why not, or why |
|---|---|
| Each edge writes its seats to the catalog every second, as first designed | 3,000 calls on two relays each would make up to 6,000 puts a second, as many as all recording. A lock would need the catalog, and be a second behind: 5,000 viewers in a filling tour. Not built |
| The guide's relay names the seats that it has heard of | The same lag. Not built |
| Each home adds its seats when it hears of the lock | Beyond a cut it hears late, and adds those who came after. Telling late from prompt takes a clock again. Not built |
| **The guide's relay asks the homes, on the link that has just carried the lock** | A home gives no seat once it knows of the lock, so its answer is whole. After 1 s by the asker's own clock, the last answer is used |

With 5,000 joins a second across a lock, every viewer who was admitted stayed and every other was refused (`tours.rs`). The price: whoever came in beyond a cut, even before the lock, must knock when it ends. Before, that depended on the clocks.

Random numbers would take 1.1 MB for 100,000 seats, over the limit of a message. So routers number consecutively from a random start, and a set is written as gaps and runs: 200 kB if a third have left, and 400 kB if every other one has.
A ticket holds an outline of 16 ranges, for a restart of every relay with neither a catalog nor a folder.

A home's ledger took about 70 ms to take in 100,000 seats, and 20 to 30 ms to search them, on a busy machine. So seats reach a new home 512 at a time, and searches go to the second home.

## What a removal does to others

Before, a removal put out absent viewers who had not been in for 40 s, since they might be spare windows. That put out honest viewers, and let through any spare that had waited 40 s.
We considered having each removal lock the call anew around those present. It costs everyone in a tunnel their seat, and a spare need only stay connected. So a removal now concerns one seat, and absent seats are listed.

## What we got wrong

- Viewers who waited for the camera had no seat at first, so a guide who locked early saw nobody and put out everybody. It showed only in the browser. Their entry relay now seats them.
- When the ingest is slow, both homes admit one newcomer. The second seat showed as an absent guest for as long as the lock. It is now handed back.
- Asking to be admitted renewed a seat before the link was looked at, so the bearer of a replaced link could revive its own.
- One state for "room is kept" hid whether the viewer was still connected, and a silent viewer's seat ran out 30 s early.
