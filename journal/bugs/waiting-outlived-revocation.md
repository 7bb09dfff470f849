# A newcomer that waited for the camera was admitted with a revoked token

Reports: access-17.

**How it showed.** The camera started 37 s after the revocation, and a connection that had waited since before it got an assignment.

**Cause.** The token was looked at only in the hello.

**Fix.** It is looked at again with each answer from the router, for a revocation and for a removed key.

**Test.** `a_newcomer_that_waits_for_the_camera_is_refused_once_its_token_is_revoked`, in `relay/tests/cluster/tickets.rs`.
