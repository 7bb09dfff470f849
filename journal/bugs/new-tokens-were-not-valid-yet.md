# New tokens were not valid yet

Found by an independent test (user-6).

**How it showed.** Half of the tokens with `"nbf": time.time()` were refused.

**Cause.** The fraction was rounded up, with no leeway.

**Fix.** `nbf` has two seconds of leeway, and `exp` still has none.

**Test.** `a_token_is_good_from_a_fractional_nbf_and_not_after_its_expiry`, in `crates/membership/src/keys/tests.rs`.
