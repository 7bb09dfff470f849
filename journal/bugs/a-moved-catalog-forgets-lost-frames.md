# A moved catalog forgets lost frames

**Found by.** an independent test of the operator's tools (admin-2). It is open.

**Wrong answer. Several faults, and then the guide's procedure. P446, P210, P26 and P18.**

With `--copies 2`, both holders of a call's first take are lost and given up. `fetch` fails and names the frames, and `status` says LOST, as promised. The catalog is then moved to another etcd as the guide says.
`fetch` now exited with 0 without that take, and `status` said that every saved frame has all its copies. Nobody had run `accept-loss`, although "no other command accepts a loss, and nor does losing the catalog again".
It is the same if the two relays return on new disks (`--disks`), and if etcd is lost (`--lose`).

It repeated in 3 runs of 3, one of them with `--disks --lose`. The control, which restarts on the same catalog, passed.

**Cause.** Only the catalog's records know of such a take. Disks remember a loss only if a rebuild found it: `Epoch::to_remember` (`catalog/src/rebuild.rs:106`) goes by `missing`, which no `remove-relay` or new disk in a ready epoch sets.

**An untried fix.** Have disks remember that the audit has counted lost frames, as they remember `missed`, until those takes are deleted or the loss is accepted.

**Test.** `known_issue_a_moved_catalog_forgets_lost_frames`, which is expected to fail.
