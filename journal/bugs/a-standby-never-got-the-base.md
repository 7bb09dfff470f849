# A standby that was named in an overload never got the base

**Found by.** Random trials of a death among overloaded relays, such as 17500000069.

**How it showed.** A second after an overload had ended, an edge died, and its viewers froze for a second. Their standby was on an idle relay, which dialled the call's homes only 1.3 s after the death.

**Cause.** A shard that has been overloaded may have only one dial under way. From reading the code, a dial that it had given up went on counting for seconds. And a call without any base waited for that budget like any other.

**Fix.** A closed dial no longer counts, and a call that no home feeds may dial its homes beyond the budget. Of ten trials that had failed, the five that froze at the death pass, and one more.

**Tried.** Lifting the budget as soon as the shard is under 70% busy mended no further trial, and left two recordings unsaved in trial 17000000092. It was left out.

**Test.** `a_standby_that_was_named_in_an_overload_has_the_base_when_the_edge_dies` and `a_dial_that_was_given_up_holds_up_no_other`.
