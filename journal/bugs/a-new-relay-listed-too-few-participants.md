# A relay that had just started listed too few participants

**Found by.** an independent test of the core under load, once.

**How it showed.** Four viewers were missing, and `silent_relays` was 0.

**Cause.** The relay had no member list yet, and so asked only itself.

**Fix.** Until it has one it counts two silent relays, which can hide anyone.

**Test.** `a_node_without_a_member_list_does_not_call_its_participants_complete`.
