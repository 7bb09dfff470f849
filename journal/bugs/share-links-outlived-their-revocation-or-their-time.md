# Share links outlived their revocation or their time

Found by an independent test (api-15, known-25, user-5).

**How it showed.** A repeated request revived a revoked link. A link that a fast clock had dropped was "revoked" with 204 and still played. One that was asked for 60 s without a `Content-Type` lasted 30 days.

**Cause.** A revoked link left no trace of its id, an unknown id counted as revoked, and a body without that header counted as absent.

**Fix.** The record keeps the ids of revoked links, and drops an expired link only to make room among its 256. An unknown id gets 404. Any body is parsed.

**Test.** `a_share_link_lasts_as_asked_can_be_revoked_once_expired_and_stays_revoked`, in `crates/cli/tests/cluster/api/rights.rs`.
