# A take expired while new homes recorded it behind a cut

**Found by.** An independent test of the core (core-30).

**How it showed.** A cut left a camera with relays that held nothing of its take. The take expired, and when the cut ended they erased 2,000 frames.

**Cause.** Expiry waited only if a listed holder was silent.

**Fix.** It waits while any two relays are.

**Test.** `an_unended_take_does_not_expire_while_its_camera_may_have_moved_to_two_silent_relays`.

**Cost.** While two relays are down and not given up, no take expires that its camera has not ended.
