# A report's links could rewrite its notes, and outlasted every revocation

Found by independent tests of a company's own site (site-2 and site-7) and of the pages (screens-2).

**How it showed.** The links in the CSV of an inspector's report added, changed and deleted notes. Those in a reader's report went on working for a day after the reader had expired and been revoked. Those in the owner's were listed nowhere.

**Cause.** A note's link bore the asker's own token whenever that had `replay` and lacked `read`, whatever else it allowed. Otherwise it bore a new token that had no tie to the asker's, as did a `watch_link`.

**Fix.** Only a token that does nothing but play is copied. From any other, one is [derived](../links-that-listings-make.md) that only plays, expires and is withdrawn with the asker's, and is listed and revoked with the call's other such links.

**Tests.** `a_reports_links_only_play_and_go_with_the_token_that_opened_it`, `the_owners_reports_are_listed_as_one_link_whose_revocation_ends_all_of_theirs`,
`a_derived_token_plays_no_more_and_no_longer_than_its_askers` and `the_key_file_withdraws_a_derived_token_with_its_askers_token_or_key`.
