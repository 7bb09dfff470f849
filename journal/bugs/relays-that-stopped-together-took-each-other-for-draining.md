# Relays that had stopped together took each other for draining

Reports: found by a tester who tried to break [the fix of drains](drained-relays-took-their-recordings-with-them.md), which had brought it out.

**How it showed.** A cluster with a recording was stopped as a whole, and started again before etcd. A camera had one home and saved 0 of 301 frames, and `status` said of a take on three relays that it was only on each.

**Cause.** Relays that drain together now stay for 3 s, so each wrote in its last known list that all others drain. Only etcd could put that right.

**Fix.** A relay that had drained itself starts by taking those that drained along with it for working, also one whose drain failed meanwhile. It saves nothing until each of them has answered that it counts this relay, or etcd is back.
Its own record of them is unchanged, so one that etcd then lacks is not taken for lost.
Relays that stopped in turn list each other as gone. The status counts the copy of such a relay if it answers, and does not say that it drains.

**Cost.** If one of them does not return while etcd is down, it is tried as a home like any relay that has crashed, and saving waits for etcd.

**Tests.** `relays_that_drained_together_are_given_work_when_they_start_before_etcd`, `a_holder_that_is_listed_as_gone_but_answers_is_a_copy_in_the_status`.
