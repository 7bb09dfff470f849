# A revoked viewer watched on

Found by an independent test (rights-1, rights-8).

**How it showed.** A viewer who was revoked by name played the running recording. With a token for a prefix she also returned in a later run.

**Cause.** A revoked name lost only the live rights, and a session was judged by the rules of the call that its token names. There are none under a prefix.

**Fix.** A token is judged in the call where it is used, and a revoked name also loses `replay` and `read`.

**Test.** `a_revoked_name_loses_the_call_and_its_recordings_whatever_its_tokens_scope`, in `crates/membership/src/keys/tests.rs`.
