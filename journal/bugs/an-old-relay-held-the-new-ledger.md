# In a rolling upgrade, an old relay held up all events

**Found by.** an independent test of the operator's tools (tools-20).

**How it showed.** The only upgraded relay was killed for 8 s. No events came from then on, until the others were upgraded.

**Cause.** A relay of 979a6056 took the ledger's lease, and renewed it each second although it could not read the new snapshot.

**Fix.** The lease and the snapshot each show which release wrote them. A new relay takes the lease at once from an old one, if the snapshot is new.

**Test.** `an_earlier_release_loses_the_lease_only_once_it_cannot_read_the_ledger`.

**Cost.** Once the snapshot is new, events wait while no upgraded relay runs.
