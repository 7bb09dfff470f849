# A call that was opened in another region refused its next camera

**Found by.** An independent test of the record of requests (audit-7).

**How it showed.** A call was closed, and opened at a relay of another region than its camera's. Both were confirmed. The next camera was refused as ended, however much later it came.

**Cause.** A relay remembers an end for a day. An opening goes only along the links that there are, and to the catalog. A relay that had neither refused by its memory before the catalog had answered, and briefed other relays so too.

**Fix.** Whenever a router has or hears of an end, it first takes any later opening from its node's copy of the calls. The API answers an opening only once those copies have had time to follow.

Waiting for the catalog before a refusal would not have been enough. A relay that has already taken the camera can hear of the old end from another.

**What is left.** `panorelay call open` does not wait for the copies, which follow within about two seconds. A cluster without keys has none.

**Test.** `relays_that_remember_an_end_refuse_no_camera_once_their_copies_have_the_opening` in `relay/tests/cluster/late_orders.rs`.
