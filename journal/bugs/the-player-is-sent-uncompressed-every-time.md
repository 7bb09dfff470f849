# The player is sent uncompressed, 500 kB at every visit

**Found by.** an independent test of an integration by the guides (site-8). It is open.

**How it showed.** The player is sent uncompressed, 500 kB at every visit.

**What it takes.** It is loaded from a relay.

**Cause.** The test read the code of a322ce73, and points to `crates/node/src/relay/routes/mod.rs:70`.

**Fix.** None has been tried.

**Test.** `known_issue_the_player_is_sent_uncompressed_every_time`, which is expected to fail.
