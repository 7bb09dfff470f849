# A camera whose token was revoked said only that no relay answers

Reports: none; found while trying to break the fix of access-6.

**How it showed.** `publish` was put out, as it should be, and then warned "no relay answers" while every relay was answering it with the reason.

**Cause.** No refusal ends a running take, so that a slip in the key file costs no frames. But the refusal was then dropped without a word.

**Fix.** The camera tells of a refusal that stands, once, and goes on dialling. That costs nothing.

**Test.** `a_camera_whose_token_is_revoked_says_so_once_and_goes_on_if_that_was_a_slip` in `relay/tests/cluster/returns.rs`.
