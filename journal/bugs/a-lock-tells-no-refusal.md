# A lock makes no `participants.refused`

**Found by.** an independent test of what a back end relies on (bills-8). It is open.

**How it showed.** A lock makes no `participants.refused`.

**What it takes.** A newcomer knocks and gives up.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/newcomers.rs:230`.

**Fix.** None has been tried.

**Test.** `known_issue_a_lock_tells_no_refusal`, which is expected to fail.
