# A quick upgrade found its catalog empty

**Found by** an independent test of the operator's tools (ops-12).

**How it showed.** Relays with `--catalog DIR` were started within a second of the old release's stop. They said that the catalog was empty, and `catalog restore` did not help.

**Cause.** The old release's process lingers for a second, and stays while anyone is connected. The new relays kept it alive, and misread its answers.

**Fix.** The socket has a new name, so the old process has no client and ends. While an old program keeps it alive, the new ones say that it must be stopped.

**Test.** `the_server_of_an_earlier_release_gets_no_client_and_is_named`, in `crates/storage/src/store/local.rs`.
