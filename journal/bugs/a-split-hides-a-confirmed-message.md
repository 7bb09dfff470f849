# `GET /messages` lacks a confirmed message, and succeeds

**Found by.** an independent test of suspected losses and wrong answers (leads-8). It is open.

**How it showed.** `GET /messages` lacks a confirmed message, and succeeds.

**What it takes.** Its sender's relay and the second home are split off.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/router/posts.rs`.

**Fix.** None has been tried.

**Test.** `known_issue_a_split_hides_a_confirmed_message`, which is expected to fail.
