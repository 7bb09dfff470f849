# One survivor answered for four stopped relays

Reports: none; found while attacking the fix of recording-1.

With four relays of five killed, the fifth listed no take and gave no warning. Before that fix, three silent relays had always been warned of.

Any number of stopped relays were held to hide nothing, because they had "told all". But a relay tells of a take only to its holders and its two witnesses.

Three relays that are not heard again make a listing partial, stopped or not.

Test: `a_relay_that_was_no_witness_of_a_take_does_not_answer_for_all_the_others`.
