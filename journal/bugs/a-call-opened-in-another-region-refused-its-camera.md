# A call that was opened in another region refused its next camera

**Found by.** An independent test of the record of requests (audit-7).

**How it showed.** A call was closed, and opened at a relay of another region than its camera's. Both were confirmed. The next camera was refused as ended, however much later it came.

**Cause.** A relay remembers an end for a day. An opening goes only along the links that there are, and to the catalog. A relay that had neither refused by its memory before the catalog had answered, and briefed other relays so too.

**Fix.** Whenever a router has or hears of an end, it first takes any later opening from its node's copy of the calls. The API answers an opening only once those copies have had time to follow.

Waiting for the catalog before a refusal would not have been enough. A relay that has already taken the camera can hear of the old end from another.

`panorelay call open` does not wait for the copies, and a cluster without keys has none. So a relay that knows of an end also reads the catalog before it welcomes a camera, for up to 250 ms. We first waited for 500 ms, after which a camera dials anew, so with a silent catalog it was never answered.

**What is left.** Where the copies lag or there are none, a relay that has forgotten the end can hear of it from another before the catalog answers. A relay that reaches neither the catalog nor any relay that knows of the opening cannot learn of it at all.

**Test.** `relays_that_remember_an_end_refuse_no_camera_once_their_copies_have_the_opening` and `relays_that_remember_an_end_and_have_no_copy_read_the_catalog_before_they_refuse_a_camera` in `relay/tests/cluster/late_orders.rs`.
