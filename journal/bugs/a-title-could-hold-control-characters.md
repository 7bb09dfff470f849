# A title could hold control characters

Found by an independent test that followed the guides as a new user, among its small slips.

**How it showed.** The API took titles with NUL and line breaks, and gave them to every page and back end.

**Cause.** Only a title's length was checked, and that it is not blank.

**Fix.** Such a title gets 422, with the reason. Replacing the characters would change a user's text in silence. Stored titles stay as they are.

**Test.** `a_new_call_is_refused_with_the_one_thing_that_is_wrong`.
