# The owner could not revoke

Found by an independent test (rights-21, known-22).

**How it showed.** `revoke` failed while a home was dead, or after a guide had filled the call's rulings or replaced links.

**Cause.** The revocation was stored only after a confirmed removal, and guides shared the owner's limit.

**Fix.** The revocation is stored whatever becomes of the removal, and guides may use half of the limit. Leaving the removal out altogether failed: a `watch` that is denied keeps trying while any relay is dead.

**Test.** Only the reproduction that came with the report shows it.
