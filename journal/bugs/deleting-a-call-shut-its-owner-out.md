# Deleting a call shut its owner out

Found by an independent test (rights-11).

**How it showed.** An owner with a token for the one call could not list, unshare or erase its recordings.

**Cause.** The API checked the right `guide` under the call's rules.

**Fix.** The rules apply to an owner only as they do to `administer`.

**Test.** `a_deleted_call_loses_all_its_viewers_and_keeps_its_owner`, in `crates/membership/src/keys/tests.rs`.
