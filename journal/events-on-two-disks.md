# Events state what is stored, and are kept on two disks

## The problem

Independent scripts showed four kinds of wrong answer in the events of fd232922.

| Case | True | Told |
|---|---|---|
| A camera's spool is saved after its take was sealed | A recording of 20 s | One of 4 s, never corrected |
| A whole recording comes from a spool | A recording | Nothing |
| etcd loses its data after a call | Four events and a stay | None, with `may_be_short` |
| A viewer moves to a relay that cannot reach etcd | One stay of 80 s | Two, the first timed out |
| Both homes cannot reach etcd | A live camera | `camera.lost` |

Each came from an inference. A recording was taken to change only while its call was live, and a relay's silence was taken for its viewer's or its camera's.

## `recording.finished`

The keeper used to wait for the recordings of the runs that it had seen end. Now the catalog writes a mark under `ended/` in the same transaction as any record that ends a take, or changes one
that has ended. The keeper lists the marked recording, compares it with its last event in the log, and tells it if the two differ. The ledger remembers nothing of recordings.

| Option | Verdict |
|---|---|
| List `takes/` for records that have changed | etcd reads the whole range for such a filter, each second. A take that retires meanwhile is missed |
| Recorders report ended takes through their outboxes | A relay that dies between its commit and its report loses the event |
| One mark for each call | Two takes of one call in one transaction would write a key twice, which etcd refuses |
| An index of what has been told | Earlier releases' events would lack it, and it would have to be restored and expired too |
| **A mark for each take, and the log as the memory** | Chosen |

## Silence

| Option | Verdict |
|---|---|
| Every relay reports every few seconds | An idle cluster would write for ever, to say what the catalog's heartbeats already do |
| Keep a stay open until every relay has been heard | In a fleet some relay is always down, so a viewer that closes its laptop would never leave |
| Tell `participants.unheard` at 15 s, and more later | Back ends would need a third state for each viewer |
| **Wait for relays that have just gone down, and then say `unheard`** | Chosen. The keeper's report names the relays without heartbeats, so the ledger stays a function of its reports |

A stay that goes on after that wait is `resumed`. That is derived from the times which the ledger already keeps, so the snapshot has nothing more for each viewer.

Three smaller faults had causes of their own.

- A viewer whom its standby put out closed its edge's connection without a word. It now says that it leaves.
- A camera that began again within a second closed the stays before their edges' last readings. What is said of the next run is now held for up to 2.5 s. An edge also counts a call's ends, and so misses none.
- A stay between two readings was taken for a late word on an earlier stay. It is one only if it began before that ended.

## The copies

| Option | Verdict |
|---|---|
| Every relay copies the log | 150 relays would each read all events from etcd, and hold 256 MiB |
| The keeper sends events to two peers | It needs a new protocol, and a keeper that dies takes the knowledge of who has what |
| Put them in the archive | Not every cluster has one, and it may be down for hours |
| Copy only the events | A call of two hours that is under way at the loss is billed for its last minutes |
| Copy the ledger's snapshots too | A snapshot is half a minute old, so all that is open must be doubted, and a call that has just ended is dropped |
| **Three relays copy the events, the snapshot and the sealed reports** | Chosen. An event is published once two have it, along with a ledger that has made it |

These were compared on paper, and only the last was built.

A ledger from such a copy knows all that was published, so it goes on without the [doubt](usage-by-measured-time.md) that a backup needs. Relays keep their last 64 reports and send them again
after a loss, and the ledger knows by their numbers which it has had. `may_be_short` is thus set only if something is missing. If any relay has seen an event that the ledger has not made, the doubt is back.

An event that was never published is given back only with the ledger that made it. Otherwise a relay that returns late would add a `call.ended` which another ledger has told under a new id.

## How it is checked

The real outbox, keeper and copier run around a store in memory, in virtual time, on one to five relays. Seeded faults partition relays, drop requests and answers, fill the store, put it back and lose it.
The bill must then be exact, and a back end that has followed the events must have just what a new one reads. A second series also kills and wipes relays, and may lose only their last two seconds of bytes.

It found two faults that I had not foreseen.

- At seed 7, a call was billed 3.5 s short. The ledger took an idle keeper to tick as soon as a report comes, but now one may first wait for a rebuild. The keeper's report now says if it was delayed.
- At seeds 421, 713 and 1302, a stay was split. I had thought only of moves to a silent relay, and these viewers moved away from one. Joining the two parts would bill a viewer who had really been away, so a stay
  now has gaps, which count only once that relay's reports fill them.

## Upgrades

A new keeper folds again the reports since the last snapshot, whose events the old one has told. Under new rules they could give other events, and a call could be billed twice.
So the rules that differ apply only at a keeper's report of the new format. That takes five conditions, where the upgrade before it had to keep a whole ledger of 290 lines.

## What it costs

- An event is published up to about 0.4 s later, by the copiers' pace. That is calculated, not measured.
- While calls are live, three relays each sync three or four times a second, and read the reports that the keeper reads. Every relay makes three or four more small reads a second.
- For two minutes after any relay goes down, a viewer that vanishes is told late, and so is its call's end.
- A cluster publishes nothing while all of its relays but one have failed. At first I counted relays that had been stopped in order too, and a script that drains two of three then got no events.
- A cluster without keys has no keeper, so its marks stay, at about 100 bytes a take.

## What is left

- A call whose homes are both unheard for over two minutes ended with `unheard`, and started again when they returned. It [now waits](four-last-wrong-answers.md#calls-whose-relays-cannot-report).
- `call.ended` does not wait for a relay that has never reported a viewer of that call. Its viewers come as additions.
- After a rebuild, a recording that is still on disks and whose event has expired is told again.
