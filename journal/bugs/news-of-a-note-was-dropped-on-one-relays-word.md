# News of a note was dropped on one relay's word

**Found by** reading the code.

**How it showed.** It has shown only in a test. Those in the call were not told of a saved or deleted note.

**Cause.** A relay that cannot find a call's homes says that it is not live. Messages had been mended to ask the others then, and news of notes had not.

**Fix.** Both go by one function.

**Test.** `news_of_a_note_is_not_given_up_on_the_word_of_one_relay_that_cannot_find_the_call`.
