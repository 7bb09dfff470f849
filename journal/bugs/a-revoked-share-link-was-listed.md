# A revoked share link was still listed

**Found by.** A lead from an independent test.

**How it showed.** After `POST /revoke` with its token, a link was still among those "that still work", and counted towards the 256.

**Cause.** Only deleting it by its id took it off the call's list.

**Fix.** Both ways take it off. A listing also leaves out a link that the key file revokes.

**Test.** `a_share_link_whose_token_is_revoked_is_not_listed`, in `crates/cli/tests/cluster/api/rights.rs`.
