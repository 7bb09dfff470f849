# Shutting old programs out of the events

## The problem

[One relay of release 0.4 spoiled every bill](bugs/an-old-relay-spoiled-all-bills.md) of a cluster of 0.5. One of 0.5 would fold today's ticks by its own rules, and name the folder in the archive by its own.
Released programs cannot be changed, so only what they already check can stop them. No event or report that they have stored may be lost.

## The options

All but the last were reasoned through, and not built.

| Option | Why not |
|---|---|
| New keys for the reports and the lease | An old keeper would then have a lease of its own, and still write the same events and snapshot. The waiting reports would have to be moved, in order, and the old relay's usage would not be billed |
| Remove the cluster's fence | Release 0.4 has none. Release 0.5 would say that the catalog is lost, and ask for a restore |
| Make the snapshot unreadable | It stops the keepers, but not an old webhook or archivist, which would drop the fields that it does not know |
| **Make the span unreadable** | Chosen. Every job of both releases reads it first. No key moves, and a catalog that is put back from before the upgrade is treated in the same way |

The field in which they expect a number has a sentence. Their error quotes it, so their API answers 503 with "upgrade this program".

## What reading the old code showed

Release 0.4 takes the lease and ticks before it reads the span. So a lease with its value counts as free, and the ledger passes over ticks of an earlier format than it has seen.
Its reporter takes an unreadable span for a lost catalog, and says so. The ledger passes over that too, or it would doubt every open call.

## The cost

A cluster cannot go back to an earlier release on the same catalog. It needs its backups from before the upgrade.
A rebuild of the catalog waits for a relay of 0.5 that keeps a copy of the events, until that is stopped.
