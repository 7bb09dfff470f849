# A dead decoder's backlog came after the rest of the call

**Found by.** an independent test of the clients and connectors (clients-22).

**How it showed.** An export showed pictures 0 to 189, 570 to 869 and then 190 to 555, and exited with 0.

**Cause.** The next connection went on in the same take, and the take that was made of the log ranks after all of that.

**Fix.** A connection begins a new take if the last one's account still has pictures that wait.

**Test.** `what_a_dead_decoder_has_left_is_recorded_before_the_next_connection`.
