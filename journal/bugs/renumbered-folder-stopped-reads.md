# A renumbered folder stopped all reads

- **Found by** an independent test of the operator's tools (operator-5).
- **How it showed.** A rebuild waited for a relay that was gone.
- **Cause.** The new relay took the absence of its progress key for a store that had gone back.
- **Fix.** The folder forgets that key's revision when it changes its relay. A folder from before the last rebuild began another too, so an epoch now names its last 16 predecessors, which tells an old folder from an old store.
- **Test.** `a_folder_that_is_given_to_a_new_relay_of_its_cluster_begins_no_rebuild` and `a_folder_from_before_the_last_rebuild_begins_no_other`.
