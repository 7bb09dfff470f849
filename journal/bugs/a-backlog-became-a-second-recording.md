# A backlog that was recorded after `end` became another recording

**Found by.** An independent test of known limits (known-51).

**How it showed.** One visit was listed as several, so deleting one left the others.

**Cause.** Connections that were still waiting at the end became takes only afterwards.

**Fix.** At an end, each of the call's logs notes the take that it goes on from, and its backlog continues that take.

**Test.** `only_the_streams_from_before_an_end_continue_the_take_that_it_ended`, `a_take_from_before_an_end_that_arrives_after_it_is_not_joined_to_the_next_visit`.

**Still open.** The script passed once with this fix. It then failed twice of twice, once the other fixes of the spool and of admission were in: the visit was listed as two or three recordings. That is not traced.

**It came back,** in six runs of seven, once a backlog no longer held up the live picture. Each connection became a take that named only the one before it, and the newest was saved first. The catalog had yet to hear of the take that it named, and the call had been ended, so it began a visit.
A take now also names the first of its stream, and takes that name the same one are kin even if that never arrives. An end that finds no take joins the waiting streams to the first of them.
The test is `the_takes_of_a_stream_are_one_visit_in_whatever_order_they_arrive_after_an_end`.
