# A second catalog hid takes

- **Found by** an independent test of known suspicions (known-10).
- **How it showed.** Reads succeeded with half of the saved frames.
- **Cause.** Relays that restarted with another `--catalog` confirmed frames there.
- **Fix.** A folder names its last catalog. Its relay refuses another while the first has heartbeats. That cannot cover an empty folder. So each relay also asks the members that its catalog does not show as running for their epoch, and reads fail from about 3 s after one shows another.
- **Test.** `a_relay_is_refused_another_catalog_while_its_cluster_uses_the_first` and `status_names_a_member_that_was_given_another_catalog`.
