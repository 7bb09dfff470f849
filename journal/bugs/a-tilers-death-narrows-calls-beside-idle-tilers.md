# Calls are narrowed although other tilers are idle

**Found by.** an independent test of the connectors (feed-13). It is open.

**How it showed.** Calls are narrowed although other tilers are idle.

**What it takes.** A tiler dies, and the three roomiest cannot hold all of its calls.

**Cause.** The test read the code of a322ce73, and points to `crates/ingest/src/pool/route.rs:225`.

**Fix.** None has been tried.

**Test.** `known_issue_a_tilers_death_narrows_calls_beside_idle_tilers`, which is expected to fail.
