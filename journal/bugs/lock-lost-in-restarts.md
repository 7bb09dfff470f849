# The lock and the removals were lost when relays or the camera restarted

Reports: access-13.

**How it showed.** With nobody watching, two relays restarted one at a time, and the call was open again. So it was when both restarted under the guide, or the camera restarted in an empty call.

**Cause.** Decisions were soft state that travelled with the list of participants, so they stopped when that was empty, and went with the router.

**Fix.** They are state of their own (`proto/src/decisions/`), sent whole on every new link. A shard remembers them for ten minutes after the call's router has gone.
Every ticket carries the lock, and a guide's or a camera's the newest 256 rulings, so those who return bring them back. Versions follow the call's clock, so an old ticket undoes no newer decision.
That left nothing if the camera and all relays restarted in an empty call, as under `serve`. So a relay with a folder also saves them there within half a second, and again each minute to date them (`node/src/relay/decisions.rs`).
At first that was only the folder of `--recordings`, so a cluster that records nothing still lost them. Any relay with keys now has the state folder for it, and warns if there is none.

**Cost.** A call of the same name that begins within ten minutes is still locked. Such a ticket may be 11 KB long. A relay without recordings writes a small file once a guide decides something.
If every relay's disk is lost with every process and every client, nothing is left of the call, and the next of that name is a new one
(`known_issue_relays_without_a_folder_lose_the_lock_when_they_restart_with_the_camera`).
No fix is possible among relays, cameras and viewers: each has the same memory, files and messages as at the first start of a call that nobody has locked, which must admit newcomers.
Only another lasting disk could tell, such as etcd's, which a cluster need not have and no call waits for.

**Tests.** The four `decisions_outlast_...` in `relay/tests/cluster/decisions.rs`. For the disk, `an_empty_call_stays_locked_when_its_camera_and_all_relays_restart`,
`saved_decisions_outlast_a_restart_of_everything_but_not_the_call`, and with real processes `a_lock_outlasts_a_restart_of_the_camera_and_all_relays_in_an_empty_call`
and `a_relay_without_recordings_keeps_the_lock_too_...`.
