# One named token holds any number of replays and of waiting connections

**Found by.** an independent test of access (doors-12). It is open.

**How it showed.** One named token holds any number of replays and of waiting connections.

**What it takes.** It is used in many windows.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/viewers.rs:97`, `crates/relay/src/replay/mod.rs:55`, `crates/relay/src/newcomers.rs:130`.

**Fix.** None has been tried.

**Test.** `known_issue_named_token_holds_any_number_of_sessions`, which is expected to fail.
