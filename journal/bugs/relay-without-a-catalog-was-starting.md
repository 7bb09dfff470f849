# A relay without a catalog was `starting` for ever

- **Found by** an independent test of live calls (live-5).
- **How it showed.** `status` said that none of three relays was ready, while they carried a call.
- **Cause.** It waited for them to register in a catalog that they did not have. The report blamed the loading of the disk, wrongly.
- **Fix.** Such a relay's status has no catalog.
- **Test.** `status_shows_a_relay_without_a_catalog_as_ready`.
