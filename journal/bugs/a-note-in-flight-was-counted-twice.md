# A note in flight was counted twice

**Found by** an independent test of the fixes to imports and limits (twice).

**How it showed.** One of 58 notes, sent eight at a time, got 429, where a call takes 60 in a minute.

**Cause.** The limit adds the versions in a listing to those that the relay has under way. A version is listed from its first frame, and is under way until it has been read back.

**Fix.** Each write says which version it saves, and counts as under way only if the listing lacks that.

**Test.** `a_note_that_is_listed_while_it_is_confirmed_counts_once`.
