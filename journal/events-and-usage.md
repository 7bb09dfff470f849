# Events and usage

## The problem

A back end could not bill a call or explain one bad experience. A viewer with 35% loss left seven anonymous lines in the relays' logs. Events must survive a
relay's death, a slow receiver must harm no call, and one call may have 100,000 viewers.

No single relay knows that a viewer has left. It only sees that the viewer has stopped watching there, which is also what a failover looks like. So somebody must merge.

## Options

| Design | Verdict |
|---|---|
| Each relay posts its own events | Its queue dies with it, and each failover becomes a leave and a join |
| The viewer carries its totals, and tells each relay | It survives anything, but a customer's bill would rest on its viewers' word |
| A call's home keeps the accounts | Homes change and die, so it needs all that follows, once for each call |
| A key in the catalog for each stay | 5,000 joins a second are 5,000 puts |
| Keys for groups of 64 seats, rewritten as reports come | A tour's hundred edges each touch every group: about 75 MB for each round of reports at 300,000 viewers |
| One node polls the relays over HTTP | It is cheap, but a dead relay takes all of its sessions with it unless the poller also writes them down |
| **A log of reports, folded by one node** | Chosen |

These were compared on paper. Only the last was built.

Each relay appends one report a second, if it has anything to say. It holds what has been used since the last, so it must count exactly once. A mark that is written in
the same transaction tells a retry whether the first try landed.

etcd's revisions order the reports, but a listing goes by key, and filtering by revision reads every value. So a report's key starts with the revision of the keeper's lease, and
the write depends on that. A renewal then seals what came before it.

The ledger has no clock. The keeper adds an empty report each second, and timeouts count those. An outage of the catalog therefore ends nobody's stay, and a successor that
replays the log makes the same events with the same ids. An idle cluster writes nothing.

A full shard reports each viewer once a minute, and a quiet one every 5 s. At the target that is about 5,000 rows, or 0.6 MB, a second, and as much again for snapshots. That is calculated, not measured.

## Other choices

- **The webhook is a flag, not a resource of the API.** A customer's token could otherwise make relays post to any address inside the network, and the setting would be lost with the catalog.
- **One ordered stream, in batches.** One request for each event would be 6,000 when 3,000 calls start together.
- **Usage is in the events alone.** A second store of it would need its own retention, and etcd has no room for a month of stays at the target.

## Wrong guesses

- Reading each shard's status once a second missed the end of a call that had no viewers, since its router is dropped within a tenth of a second. A shard now keeps the last state of what it drops.
- Freezes were at first excused once the viewer was told that the camera was away. But relays that wake from a pause say just that, so a freeze that they had caused was not counted.
