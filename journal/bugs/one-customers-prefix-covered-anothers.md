# One customer's prefix covered another's

Found by an independent test (known-6).

**How it showed.** `acme_*` read the stream key of a call of `acme_eu_*`, and deleted its recording.

**Cause.** Any text was a prefix.

**Fix.** A prefix with an inner underscore is refused, so two that end in one share no call. Nothing in a token shows whether a shorter prefix has been given to someone else, so this break is needed.
At first a prefix without an underscore also lost the names that have one. A review found that this took `acme-site_1` from `acme-*` for no gain, and an independent test that it cut listings short (clients-7). It was undone.

**Test.** `no_prefix_covers_another_customers_calls` and `a_prefix_without_an_underscore_covers_names_that_have_one`, in `crates/membership/src/keys/tests.rs`.

**Cost.** Tokens for such prefixes must be replaced.
