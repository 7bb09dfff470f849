# `keep_s` erased earlier takes that were placed late

**Found by.** An independent test of upgrades (tools-16).

**How it showed.** 979a6056 recorded a take. After the upgrade the API made a call of that name with `keep_s`, which erased the take.

**Cause.** A take was given to whichever call had its name when it was placed. An old one is placed when it is first listed, and one from a spool whenever that is saved.

**Fix.** A take belongs to a call only if it began after the call was made, or has only just begun. An old recording that has takes from both sides of that moment is kept.

**Test.** `a_take_that_is_placed_late_does_not_belong_to_a_call_that_was_made_meanwhile`.
