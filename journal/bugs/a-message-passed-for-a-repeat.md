# A message passed for a repeat of another

**Found by** an independent test of notes and messages (notes-11).

**How it showed.** A message got 201 with another's text, and reached nobody.

**Cause.** A request was known by the 32 bits of its page.

**Fix.** Its count has 31 more. The first home says when a page is another request's, and the API then takes the next page.

**Test.** `an_owners_post_on_the_page_of_another_is_not_taken_for_its_repeat`.
