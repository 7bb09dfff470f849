# The windows of one named viewer put each other out

**Found by.** A lead of an independent test of the product as a user.

**How it showed.** Four tabs with one named token changed relay 36 times in 25 s and froze, and none said why. In virtual time, one of 16 windows on a relay had no picture for 31 s.

**Cause.** A shard gives a ticket two sessions, and closed the quieter one for each newcomer. That is meant for a connection that its viewer has abandoned. A window that was still open dialled again, and put out the next.

**Fix.** A session that has reported within 300 ms stays, and the newcomer is refused as `full`, with the cause and a time to try again. The page has words for it. A session that is quieter still gives way at once, so a viewer who returns from an outage does not wait.

**Test.** Both tests of `crates/relay/tests/cluster/windows.rs`, which fail without the fix.
