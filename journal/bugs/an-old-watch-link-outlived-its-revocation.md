# A `watch_link` of 0.5 outlived its revocation

**Found by.** An independent test of what is kept over an upgrade (keep-4).

**How it showed.** After the upgrade the owner revoked `reports`, and a link that 0.5 had listed went on working for the rest of its day.

**Cause.** Such a token names no origin and no series, and looks like a share.

**Fix.** New shares say that they are shares. A token that has a share's form, says neither, is not among the call's shares, and expires within a day of the last revocation, is revoked.
Without that mark, a new share would have been refused by a relay whose copy of the record was a moment behind.

**Test.** `revoking_the_links_of_listings_ends_those_of_release_0_5_and_no_share`.
