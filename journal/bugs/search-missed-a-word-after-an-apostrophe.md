# *Search* missed a word after an apostrophe

**Found by.** An independent test of the API and the pages (gate-3).

**How it showed.** "usine" did not find *Visite de l'usine*, nor "brien" *O'Brien*. It was a regression of [the search by words](search-found-other-calls.md).

**Cause.** Apostrophes were removed before a title was split into words.

**Fix.** What follows an apostrophe is a word of the title too, beside the joined one.

**Test.** `among hundreds of calls, the owner finds an old one and its recordings, and renames it`, which failed without the fix.
