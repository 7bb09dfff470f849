# An order was confirmed that the camera's region never heard

**Found by.** An independent test of the core (core-23).

**How it showed.** The camera's region was cut off from etcd and from the other region. A close, a lock and a removal were answered with 204 there, and everyone watched on.

**Cause.** Once etcd had lost that region, the call's best relays were all in the other. They all answered and knew no camera, so the call was taken for idle.

**Fix.** While etcd has lost every relay of a region, a relay asks those too for a call whose homes it does not know, and the order is pending until one answers.

Relays that are forgotten, after 60 leases, are no longer waited for. Nor are two homes that are cut off from the rest of their own region, once etcd has lost them: waiting for any two lost relays would fail the orders of all idle calls after each reduction of a cluster.

**Test.** `an_order_is_pending_while_etcd_has_lost_a_region_that_may_have_the_call`. The rest is `known_issue_an_order_is_confirmed_although_both_homes_are_cut_off_within_a_region`.

**Cost.** When a whole region dies ([but not when it drains](admit-did-nothing-while-a-region-was-down.md)), orders for calls without a camera are stored and act, but are answered with 503 until it is back or forgotten.
