# An end did not part two visits

**Found by.** An independent test of the API (api-21, api-26).

**How it showed.** Two visits were listed and erased as one, if the relay that reopened the call was 30 s ahead, or if a command had ended it.

**Cause.** An end was a date by one node's clock, and a command's end might leave none.

**Fix.** A take notes a number that changes with each end and each reopening of the room. It joins another only under the same number.

**Test.** `an_end_parts_two_visits_whatever_its_date`, `a_take_from_before_an_end_that_arrives_after_it_is_not_joined_to_the_next_visit`.
