# One catalog in force

A move of the catalog leaves the former store whole, with the cluster's id. Two tests found nodes that went on using it: [relays](bugs/a-relay-moves-while-others-use-the-first-catalog.md), whose reads then lacked takes, and [an ingest](bugs/an-ingest-on-the-former-catalog.md), which admitted replaced keys.

## Options

| Option | Why not |
|---|---|
| The first relay that moves marks the former store | It cannot write there if the new etcd has another authority, which is the case that was found. A drill with copied disks would also mark the real catalog |
| Refuse a move while the former etcd accepts connections and cannot be read | A firewalled etcd passes, and an operator who has stopped every relay is refused for nothing |
| Refuse while a former member runs and has no heartbeat in the new store | That forbids restarting relays in turn onto a new etcd after the old one is lost, so live calls would have to end |
| Count moves in each folder's stamp | A relay that has moved and come back raises the count of the first store, and a later move of the others then looks older |

None of these was built.

## What we chose

`catalog restore` writes the date into the store. A relay tells any node of its cluster that date and its catalog's epoch, freshly read.
The asker reads its own store before and after. If those two readings agree and the relay's differs, the stores are two, whatever their addresses. So a changed URL, a rebuild and a store that is put back raise no alarm.

- A node that is about to move refuses if any relay that it knew uses another store.
- A running node that finds most of its relays on a store with a later date marks its own as abandoned. It has the certificates for that. The mark removes the fence that every transaction compares, so it shuts all nodes out at once, and erases nothing.
- `catalog restore` lifts the mark, so a move back is the same procedure as any move.

Each node asks three relays in each of its first five half seconds. After that the stewards and the ingests ask three every five seconds, which is about five reads of the catalog a second for the relays and one for each ingest.

## A wrong first version

At first each node that moved dated its new store too, and one relay's word was enough. An independent test (moves-1) restarted a cluster after a move, with one relay first and on its old settings.
That relay dated the former store, and the others gave up the real one, so the whole cluster stopped. Each move also changed what the others were comparing, so with one machine off, 20 relays took 64 s to start (moves-2). Now only the operator dates a store, and only a majority of the relays makes a node give up its own.
The test is `a_relay_that_starts_first_on_the_wrong_catalog_does_not_shut_the_others_out`.

## What is left

A node that is left behind answers from the former store until it has reached a relay that has moved. That is under a second after its start, or five seconds after a partition. It never learns if all relays have new addresses, or if the cluster has no keys.
Neither store is given up if they have one date, as after a move without `restore`, or while no more than half of the relays are on the later one. [Reads of recordings then fail](bugs/two-catalogs-gave-short-reads.md) if two relays are on the other, but calls and keys are still answered from each.
