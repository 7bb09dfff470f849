# Expiry and deletion take hours, since each take lists the whole call

**Found by.** an independent test of the recording core (takes-7). It is open.

**How it showed.** Expiry and deletion take hours, since each take lists the whole call.

**What it takes.** A call has had thousands of takes.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/recordings.rs:134`, `crates/reader/src/lookup.rs:186`.

**Fix.** None has been tried.

**Test.** `known_issue_expiry_lists_the_whole_call_for_each_take`, which is expected to fail.
