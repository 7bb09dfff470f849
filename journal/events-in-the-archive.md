# Events in the archive, and a page for each visit

## The problem

The target is 3,000 calls and 300,000 viewers who stay for half an hour. Three things in etcd grew with that.

| In etcd | At the target |
|---|---|
| The events, at 320 bytes a stay | 4.6 GB a day, where there was room for 256 MiB. So they lasted 80 minutes, and not 30 days |
| The ledger's snapshot, at 340 bytes for each open stay | 100 MB, and 60 MB more for the stays of the last two hours |
| The reports since that snapshot | As much again |

And an owner could not say why a picture had been bad. A call that fell to 384 pixels around had spotless events. Figures by the minute would add twice as much again, so both were designed together.

## Where the old events go

| Option | Verdict |
|---|---|
| Only on the three relays that copy them | 140 GB on three disks, and a new protocol to read them and to replace a holder |
| Straight to the archive | An event would wait for an upload, and none would be made while the archive is down |
| Objects by time, with an index by call in etcd | 50 million keys |
| Objects by time alone | One hour of one call means reading 600 MB |
| **etcd keeps the latest 48 MiB. A batch then goes to the archive twice, by time and by call** | Chosen |

These were compared on paper, and only the last was built. It costs a put for each call in each batch, or about 16 a second at the target. A small cluster never fills a batch, and has nothing in the archive.

Only published events move, so the rules for exactly once and for order are untouched. An object's name has the ids that it lies between. A reader thus notices a gap, and two tries that overlap do no harm.
The archivist has a lease of its own, since the keeper may be a relay without an archive, and must not wait for uploads.

## Where the ledger goes

**The fold was not divided among nodes.** A tour's stays would then span parts, and `call.ended` would need a commit across them. The order of all events would need a merge, and every rule for a lost catalog would apply once for each part.
What that buys is CPU, of which one keeper has enough: see the figures below. What hurt was the state in etcd.

| Option | Verdict |
|---|---|
| Several keys in etcd, each for some calls | No key grows, but etcd holds as much as before |
| Only the three holders' disks | Today events go on when all three are lost |
| Only the archive | A keeper's death during its outage would stop all events, and reports would fill etcd |
| **The archive if it is over 256 kB, the holders' disks as before, and etcd while the archive is down** | Chosen |

A node that cannot read the snapshot says that it is wanted, and a holder puts its copy in etcd. Snapshots and reports are compressed, and a snapshot is made beside the fold, since a pause of 2.5 s counts as a break in time.

`events::tests::load` ran the real keeper and archivist once at the target's size, for ten minutes of virtual time on stores in memory, on a busy EPYC VM. All 300,000 came in the first minute, and each of the 389,834 stays was told once.

| | Measured |
|---|---|
| The ledger in etcd, at most | 148 kB |
| The ledger in the archive | 17 MB |
| Reports in etcd, at most | 16 MB, which is their limit |
| Events and minutes in etcd, at most | 59 MB |
| Events and minutes in the archive | 35 MB |
| Folding, packing and archiving | 0.19 s a second |

A real etcd has not had this load. Nor has a whole month been run at this size: a smaller test has 40 days.

## Minutes

| Option | Verdict |
|---|---|
| Arrays in `participants.left` and `call.ended` | The ledger would hold every minute of every open stay, and a live call would show nothing |
| A store of their own | It would need its own copies, restore and expiry |
| Events like any other | A webhook would get 3,000 a minute that it did not ask for |
| **In the log of events, hidden from its readers** | Chosen. They have their own room in etcd, so that none displaces a bill |

A minute has rows for 100 viewers, and in a larger call keeps those who fared worst. Nothing is stored for a visit: its page is folded from the call's events on each request, in bounded memory.

An ingest's samples go to any relay by HTTP, and into that relay's reports. An outbox of its own would have made it a witness of the catalog's losses and of the cluster's time.

## The check

One real call of six minutes had three faults in turn. Its relays were then killed, and started with their clocks a day ahead, and the first minutes came from the archive.

| Fault | Seconds | Finding | Seconds |
|---|---|---|---|
| One viewer of three lost a quarter of its packets | 70 to 110 | `viewer_link`, with its name | 60 to 120 |
| The camera's link had half of its bitrate | 185 to 215 | `thin_uplink` | 180 to 240 |
| The ingest shared one core with 14 busy loops | 305 to 345 | `short_tiler` | 300 to 360 |

## A call's lost objects

The objects of all calls adjoin, so a lost one shows. A call's objects have gaps anyway, so its listing was short in silence if something else had deleted one.

| Option | Verdict |
|---|---|
| Read each batch's list of objects | 30 days at the target are thousands of reads for one page |
| Have the archivist inspect the archive | A page is wrong until it next gets there |
| Each object names its call's previous one | The last is named by none, and neither is any if all are gone |
| **That, and etcd has each call's latest** | Chosen. It costs a key for each call of the last 30 days, and a write for each call in each batch |

After a loss of the catalog, the archivist reads those keys back from the batches' lists, newest first, 16 batches in each turn of three seconds. Until then a call's page that needs the archive says `may_be_short`.

## Wrong guesses

- I took a home's lag to show a thin uplink. It was 100 ms while the picture was 15 s behind, since an ingest stamps frames as it tiles them. The ingest now adds what its slow stream has left at the camera.
- A seeded trial blamed the audience for the minute after a short tiler, because viewers are read late. A camera's problem now explains freezes in the minutes beside it too.
- After the loss of etcd and every disk, the archive's events stayed hidden. The archivist had found them, but the keeper was at rest. It is now woken.
- Snapshots were ordered by their whole names, which end in a digest. Two of the same reports could thus pass for an earlier and a later one.

## What is left

- An outage of the archive of over about five hours at the target loses the oldest events that wait in etcd, and says so.
- One node folds everything. It would be busy at about 1.5 million viewers, by the figure above.
- A keeper that starts while the archive is down, and before any holder has its snapshot, waits for the archive.
