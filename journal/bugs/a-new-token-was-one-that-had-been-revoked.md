# A new token was one that had been revoked

Found by an independent test (api-25).

**How it showed.** `POST /tokens` handed out a token that was refused.

**Cause.** Equal claims gave equal tokens.

**Fix.** A viewer's token has a `jti`.

**Test.** `each_token_of_a_viewer_is_new`, in `crates/membership/src/keys/tests.rs`.
