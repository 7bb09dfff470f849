# Foreign calls spread while etcd was down

- **Found by** an independent test of the operator's tools (tools-10).
- **How it showed.** A relay started on another cluster's folder during an outage. The others took its calls, which erased a recording and undid a revocation.
- **Cause.** Only its client of the catalog waited for the folder to be judged, and not its answers to peers.
- **Fix.** A folder that has changed its relay or its catalog gives peers nothing until then.
- **Test.** `a_relay_hands_on_no_calls_of_a_moved_folder_before_the_catalog_has_judged_it`.
