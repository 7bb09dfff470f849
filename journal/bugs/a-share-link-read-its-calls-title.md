# A share link read its call's title

Found by an independent test (known-46).

**How it showed.** A revoked share link read a title that was set afterwards.

**Cause.** Any signed token that named the call was accepted.

**Fix.** It must once have given the right to watch.

**Test.** `a_share_link_never_was_a_viewers`, in `crates/membership/src/keys/tests.rs`.
