# One crate for calls, rights and events

**The problem.** The rules for access were spread over `server`, `membership` and `relay`, among code that waits for sockets and disks. A call's lock was kept in six places, and no random trial gave an order during a fault.

**Decided.** `control` has no I/O. It holds the record of a call with its merge, the rules for tokens, how the record follows the room, and the ledger that makes events of reports.
Each node has one table of records. `Keys` and the directory both go by it, where each had a copy and the directory pushed changes into the other.

| Copy of a lock or of the rules | Now |
|---|---|
| The rules and the lock in `Keys`, and the directory's table | One table |
| The call's record in the catalog and on each disk | The same record, stored |
| The room, in routers and in the catalog | Kept. A guide's order must act at once and without a catalog |
| `decisions.json` | Kept. A relay without keys has no records, and a guide's lock must outlast a restart without the catalog |
| Tickets | Kept. They are all that is left when every folder is lost |

All of those hold the one type `Decisions`, and merge by its one rule. Putting the room into the record was weighed again and left: every mute would write a record of up to 100 kB to every node's disk.

A listing reads the table 256 records at a time. Under one lock, a listing of 100,000 calls and a waiting writer would have held up every shard's admissions.

## Wall-clock time

`calendar_ms`, `calendar_s` and `latest_s` gave bare numbers in two units. Every reading of the cluster's clock is now a `WallTime`, which is stored as the same milliseconds.
The recorder, the reader and the ledger still take numbers from it at their edges, as do fields that are stored in seconds.

## The trials

| Trial | Does | Checks |
|---|---|---|
| `relay/tests/cluster/order_trials.rs` | Locks, ends and removes while 2 to 8 relays die or are partitioned, with or without the catalog, and cameras begin, finish or crash | A confirmed order holds at every relay, also for a take that begins afterwards. Every order is confirmed once all is well |
| `server/src/directory/trials.rs` | Locks, revokes, replaces links and deletes calls at three nodes with real tokens that expire, while the catalog is lost or put back | Every node judges every token as the owner was told |
| `recorder/tests/recording/visits.rs`, as before | Deletes and expires recordings | The listing is that of a plain model |
