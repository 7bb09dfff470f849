# Ingests that reached no relay flooded their logs

**Found by.** An independent test of an integration by the guides (site-9).

**How it showed.** Relays had public certificates, and the ingests still had the `--ca` of their example file. Each idle ingest logged 16 warnings a second.

**Cause.** Every refused dial was a warning, and the guide did not say to remove that option.

**Fix.** A process warns of each relay twice a minute at most. Such an ingest still calls itself ready, since it can spool what cameras send.

**Test.** `each_relay_that_refuses_is_warned_of_twice_a_minute`.
