# Takes were read out of order

**Found by.** Independent tests of cameras, the recording core and known limits (camera-19, saved-5, known-11, known-12).

**How it showed.** A crash's backlog came before the take that it continues. After a camera's clock was set back, a take came first if it was from a spool, followed a very short one, or was made while a lost catalog could not reach the archive.

**Cause.** A take from a spool got no rank. Others were ranked by lengths alone, among the records that were there.

**Fix.** Every take is ranked. One from a spool names the take before it, as long as the spool has served no other call in between, and its file system has extended attributes. A take also follows those that relays last heard before it began. Ranks wait until the archive's takes have been entered.

**Test.** `a_take_from_a_spool_comes_after_the_one_that_it_names_whichever_arrives_first`, `a_visit_keeps_its_id_and_its_order_although_the_cameras_clock_is_set_back`, `a_take_in_the_spool_names_the_one_that_an_earlier_process_began`.
