# A slip in a `revoked` line became a signing key

Reports: access-7.

**How it showed.** After a tab, a capital or a wrapped line, the revoked viewer could sign any token. A whole link, or a remark after the token, revoked nothing in silence.

**Cause.** Every long line that did not start with exactly `revoked ` was a key.

**Fix.** A line is a key only if it is ASCII without a space or a full stop, and does not look like part of a token or like a stream key. `revoked` takes one whole token.
Anything else makes the file invalid, which ingests and `serve` now log too. The cost: a passphrase with spaces is no longer a key, and a relay that has one does not start.

**Test.** `a_slip_in_a_revoked_line_is_an_error_and_never_a_key`, in `crates/membership/src/key_file.rs`.
