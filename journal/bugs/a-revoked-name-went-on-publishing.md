# A token that was revoked by its name went on publishing

**Found by.** An independent test of who is let in (doors-6).

**How it showed.** Ann's token had `guide` and `publish`. Revoking her name put her page out, but her camera went on and could begin a new take. A token in her name with the owner's rights could still have other tokens signed.

**Cause.** A name was barred only for the rights that `guide` or `read` includes. Besides, the API checked the token of an owner of many calls once, against no call's rules.

**Fix.** A revoked name loses every right in that call. The API asks `Owner::owns` of each call that a request names or a listing has.

**Tests.** The two on revoked names in `membership/src/keys/tests.rs`, and `a_revoked_name_no_longer_owns_that_call` in `cli/tests/cluster/api/rights.rs`. One of the former had asserted that the camera stays.
