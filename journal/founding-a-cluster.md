# Who fills an empty catalog

**Only a command does.** `catalog init` founds a cluster, and `catalog restore` refills a lost catalog.

## The problem

A relay that found the catalog empty began an epoch by itself. It could not know whether the cluster was new, the catalog lost, or the address mistyped, so it guessed from twelve pieces of evidence about its folder and the store.
Four expected failures showed guesses that were wrong in silence:

- Two empty disks of three passed for a new cluster, and the listing was empty.
- Relays with a mistyped catalog confirmed frames there, and the others never missed them.
- A first relay on an imported folder gave a new cluster another's calls.
- Without any catalog, locks vanished or came back.

Each earlier fix had added evidence: the lone disk's warning, a watch on other members' epochs, the date of founding, and several ids for one cluster. The cases still have the same bytes on every disk that runs, so no evidence can separate them.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who fills the store | A relay that runs and knows its id, without a command | Rejected. A mistyped `--cluster` looks the same, and makes a second catalog with the right id |
| | A command | Chosen. The cost is that nothing is confirmed from the loss until the operator acts. Frames still reach two disks |
| Where the rule is enforced | In each writer: the recorder, calls, rooms, events and handshakes | Rejected. There are five, and a reader of an empty store would also take "no lock" for an answer |
| | Read the id along with every transaction | Rejected. The write has landed by the time the answer shows the wrong store |
| | Compare the revision of the id's key | Rejected. `init` is the first write, so that revision is the same in every new store |
| | Require the key `clusters/ID`, in the store's client | Chosen. It is one comparison, and an empty or foreign store is just unavailable to everything above. It takes one of etcd's 128 operations |
| Where `restore` gets the id | From the first folder that arrives | Rejected. With an empty or foreign disk first, that is a guess again |
| | From the operator | Chosen. The relays' error names the whole command |
| A new disk while the catalog is silent | Start, and stamp later | Rejected. It could hold frames without a stamp, and every user of the id would need to follow a change |
| | Wait before starting | Chosen. Such a relay had no member list, and so served nobody anyway |
| A running relay whose catalog turns foreign | Exit, as before | Rejected. An `init` by mistake would end every live call |
| | Go on without the catalog | Chosen. `restore` then undoes the `init` |

Refusing a peer at its connection is not enough: a relay would still send cameras to a listed member of another cluster, which confirms their frames elsewhere. So the id is in each member's line, and recorders check it too.

One check stays that the rule might seem to replace. A relay whose catalog has a new address looks for heartbeats at the old one, since an operator can wrongly take a catalog for lost. It can only refuse a start.

## What went wrong on the way

- A restore cannot know the lost store's epoch. A folder from a backup then looked newer than the restored store, and began a second rebuild, which waited for a relay that had been given up. The first relay to report now notes the epoch that it has left.
- A founded store is ready from the start, which changed the order of the first transactions, and showed two faults of the witnesses. A relay that wrote a term's verdict in the same transaction as it refreshed the roster never read that verdict, and tried again every 10 ms. A load test caught it by one operation in a thousand. And a listing whose own reply was the first to show a new term did not wait for the verdict.
- A disk of fd232922 that came back in place of another counted as new, and so failed all reads, because its memory has no zones. The stored samples showed that.
- A second rebuild forgot the disks that the first had done without, and so accepted their loss unasked. An epoch now inherits them.

## What it removed

The verdicts, the setting aside of foreign files, the watch for other catalogs, the lone disk's warning, the test for a new cluster, `catalog join`, and the withholding of a moved folder's calls. No speed was sought, and none was measured.
