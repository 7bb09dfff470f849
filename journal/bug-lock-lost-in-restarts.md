# The lock and the removals were lost when relays or the camera restarted

Reports: access-13.

**How it showed.** With nobody watching, two relays restarted one at a time, and the call was open again. So it was when both restarted under the guide, or the camera restarted in an empty call.

**Cause.** Decisions were soft state that travelled with the list of participants, so they stopped when that was empty, and went with the router.

**Fix.** They are state of their own (`proto/src/decisions.rs`), sent whole on every new link. A shard remembers them for ten minutes after the call's router has gone.
Every ticket carries the lock, and a guide's or a camera's the newest 256 rulings, so those who return bring them back. Versions follow the call's clock, so an old ticket undoes no newer decision.

**Cost.** A call of the same name that begins within ten minutes is still locked. Such a ticket may be 10 KB long. If all relays and the camera restart with nobody in the call, nothing of it is left, and it begins open.

**Tests.** The four `decisions_outlast_...` in `relay/tests/cluster/decisions.rs`.
