# `admit` did nothing while another region was down

**Found by.** An independent test of the fixes (fixes-70).

**How it showed.** A region had died or been shut down. For a call without a camera, `admit` was answered with 503, and the viewer was still refused once the call was live. After a clean drain, an idle call's lock got 503 for 280 s.

**Cause.** [Orders stay pending while a region is out of sight](an-order-was-confirmed-without-the-cameras-region.md), and `admit` returned at that, before it had lifted the revocation. The member list also showed a relay that had drained just as one that was lost.

**Fix.** `admit` lifts the revocation although its order is pending. It still answers 503, and a retry gives the order again. A relay that was draining when it left etcd is not waited for, unless it answers a ping again. Each relay keeps that finding in memory only, so one that restarts waits until it forgets the drained relays.

**Test.** `an_admission_lifts_a_revocation_while_its_order_is_pending`, `an_order_does_not_wait_for_a_region_that_has_drained` and `a_relay_that_drained_is_told_from_a_lost_one_until_it_answers`.

**Cost.** A region that is cut off while all its relays drain, or that starts again behind a cut, is not waited for.
