# A second catalog hid takes

- **Found by** an independent test of known suspicions (known-10).
- **How it showed.** Reads succeeded with half of the saved frames.
- **Cause.** Relays that restarted with another `--catalog` confirmed frames there.
- **Fix.** A folder names its last catalog. Its relay refuses another while the first has heartbeats. A relay on an empty folder is not covered.
- **Test.** `a_relay_is_refused_another_catalog_while_its_cluster_uses_the_first`.
