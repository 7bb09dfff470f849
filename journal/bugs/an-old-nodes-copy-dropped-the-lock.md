# An old node's copy dropped the owner's lock

**Found by.** An independent test of the operator's tools (tools-23).

**How it showed.** etcd was lost during a rolling upgrade, and the API then said that a locked call was not.

**Cause.** A node of 979a6056 refilled the catalog first. It drops the record's copy of the room, and the versions of its fields, so the missing room passed for a later change.

**Fix.** A record with neither says nothing of the room, and any other copy's stands.

**Test.** `the_owners_lock_outlasts_a_copy_from_a_node_of_the_last_release`, in `crates/server/src/directory/merge.rs`.
