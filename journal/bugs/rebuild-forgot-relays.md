# A rebuild forgot remembered relays

- **Found by** an independent test of the operator's tools (operator-18).
- **How it showed.** After a move to etcd, 4 of 8 takes were listed with no warning.
- **Cause.** A relay cleared its memory of others on finding a ready epoch.
- **Fix.** It does so only once its own report is stored.
- **Test.** `a_relay_that_finds_a_new_catalog_ready_still_awaits_the_relays_that_it_remembers`.
