# A relay that knew nothing opened a locked call

Found by an independent test of the known issues (known-14).

**How it showed.** With etcd down, relays that restarted on empty folders gave a stranger 70 frames. So would any relay after an idle day. Without a catalog, that day was enough.

**Cause.** A home admitted before the catalog had answered, and never looked at the node's own copy of the calls. Folders forgot the owner's word after a day.

**Fix.** Until the catalog answers, a router goes by that copy. If it holds a lock or an end, the catalog has half a second to say otherwise. With no copy, newcomers on shared links wait until the catalog or another relay has supplied one. Without a catalog, folders keep the owner's word for good.

**Test.** `relays_without_a_folder_that_restart_with_the_camera_admit_no_stranger` and the test after it, in `crates/relay/tests/cluster/catalog.rs`. `without_a_catalog_the_owners_word_outlasts_idle_days`, in `crates/relay/tests/cluster/orders.rs`.

**Cost.** Shared links wait while etcd is down and no relay has kept its folder, even in an open call.
