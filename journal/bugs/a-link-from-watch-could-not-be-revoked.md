# A link that was copied from *Watch* could not be revoked

Found by an independent test of the pages (pages-12).

**How it showed.** The owner pressed *Watch*, and copied a link to a moment. That played for anyone for a day, and the owner's page neither listed it nor could revoke it.

**Cause.** *Watch* opened `watch_link`, whose token is signed anew for each listing and kept nowhere.

**Fix.** *Watch* makes a shared link for a day, and opens that. It uses the same one again while that plays the whole recording. Until the first press the button's address is still `watch_link`,
so the browser's own "Copy link address" gives one that only the key file can revoke. Listing every `watch_link` would write to the catalog at each refresh of the page.

**Test.** `the link that Watch opens is listed, and can be revoked`.
