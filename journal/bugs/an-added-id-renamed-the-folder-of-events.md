# An added id renamed the folder of events

**Found by** an independent test of the operator's tools (ops-10 and ops-3).

**How it showed.** A former cluster's id was added with `catalog restore --id`, as `expire` advises. The events in the archive were then out of reach.
If the former cluster had archived any, its events were listed, and this cluster's own of that time were erased from the catalog and the disks.

**Cause.** The folder was named for the id that sorts first as text, as each relay knew the ids at its start.

**Fix.** The catalog stores the name once, under `cluster-name`, and every use of the archive reads it there. A relay that keeps a copy of the events stores the present name, keeps it in its copy, and gives it back to a catalog that was lost.
`catalog restore` stores it too before it adds an id, since that may come before the first start of this release.

If the catalog and all copies of the events are lost together, a cluster with several ids again takes the first.

**Test.** `an_added_id_does_not_change_it_even_after_a_loss_of_the_catalog`, in `crates/server/src/events/tests/naming.rs`. `an_id_that_is_added_before_any_relay_has_stored_the_clusters_name_does_not_become_it`, in `crates/catalog/tests/catalog/founding.rs`.
