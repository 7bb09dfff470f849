# An export said that a gap was left out although it kept it

**Found by.** An independent test of the clients and connectors (clients-18).

**How it showed.** The picture stood still for 8.6 s between two takes while people talked. The only note said that a gap of 7.7 s was left out.

**Cause.** The still at the end of a take had no remark, and was not taken off the gap.

**Fix.** It has its remark, and the gap is what remains after it and after any pause at the start of the next take.

**Test.** `a_gap_between_takes_in_which_people_spoke_is_not_said_to_be_left_out`.
