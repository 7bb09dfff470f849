# One customer's prefix covered another's

Found by an independent test (known-6).

**How it showed.** `acme_*` read the stream key of a call of `acme_eu_*`, and deleted its recording.

**Cause.** Any text was a prefix.

**Fix.** A name belongs to the prefix that ends at its first underscore. A prefix with an inner underscore is refused, and one with none covers no name that has one.

**Test.** `no_prefix_covers_another_customers_calls`, in `crates/membership/src/keys/tests.rs`.

**Cost.** Tokens for such prefixes must be replaced.
