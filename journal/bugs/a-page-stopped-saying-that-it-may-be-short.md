# A visit's page stopped saying that it may be short

**Found by.** an independent test of the changes to events (ledger-1).

**How it showed.** Two relays were cut off from etcd during a visit. Once the first had reported, the page had 69 s of 118, and no `may_be_short`.

**Cause.** Any late usage cleared the page's one flag, whomever it was about.

**Fix.** The page keeps the ids of the stays that ended unheard, and takes out only those that late usage names.

**Test.** `a_page_may_be_short_until_the_last_of_two_relays_has_reported`.
