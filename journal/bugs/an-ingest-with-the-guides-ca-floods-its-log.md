# Ingests reach no relay, call themselves ready, and flood their logs

**Found by.** an independent test of an integration by the guides (site-9). It is open.

**How it showed.** Ingests reach no relay, call themselves ready, and flood their logs.

**What it takes.** Relays have public certificates, and the ingests still have `--ca`.

**Cause.** The test read the code of a322ce73, and points to `crates/transport/src/transport/connection.rs:276`.

**Fix.** None has been tried.

**Test.** `known_issue_an_ingest_with_the_guides_ca_floods_its_log`, which is expected to fail.
