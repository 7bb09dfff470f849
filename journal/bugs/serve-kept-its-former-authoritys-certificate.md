# `serve` kept the certificate of its former authority

**Found by.** An independent test of the operator's tools (tools-28).

**How it showed.** With another private authority on the same host, and only its root, `serve` ordered nothing and its relays refused each other.

**Cause.** A certificate is kept under the directory's host, and only its end was looked at.

**Not fixed.** Keeping the directory and the roots in a file beside each certificate, and ordering a new one when they differ, passed the test (8bad3c46). It was taken out, since it adds a stored file and came after the formats had been frozen for the release.

**Test.** `known_issue_a_certificate_outlasts_a_change_of_authority_on_one_host`.
