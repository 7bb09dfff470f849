# `serve` kept the certificate of its former authority

**Found by.** An independent test of the operator's tools (tools-28).

**How it showed.** With another private authority on the same host, and only its root, `serve` ordered nothing and its relays refused each other.

**Cause.** A certificate is kept under the directory's host, and only its end was looked at.

**Fix.** The directory and the roots are kept beside each certificate, and a start with others orders a new one. If that fails, the old one is used and the error logged. A certificate of an earlier release has no such file until it is renewed. This was first made in 8bad3c46, and taken out then because formats were frozen.

**Test.** `a_certificate_is_replaced_at_the_start_when_the_authority_has_changed`.
