# A tour's guide did not see raised hands

**Found by.** an independent test of voices, tours and WebSockets (clients-8).

**Severity:** low to medium.

**It takes:** plain use in a long tour. The guide has let 63 listeners speak, who are still there and silent. Or over 63 hands are up.

**Promises:** "The guide then sees raised hands" (calls), P331, P47.

**What happened:** the guide saw 0 of 5 hands. Of 80 hands it saw those of the 63 lowest seats, with no count of the rest. The pages of seats have no hands.

**Repeated** in 3 of 3 runs.

**Cause:** anyone who was ever allowed stays listed (`stands_out` in `crates/relay/src/room.rs`), and `RoomState::list` (`crates/proto/src/room.rs`) cuts the list at 64 with the role ranked before the hand.

**Fix.** The list keeps guides, then microphones, then hands, and only then those who may speak and are silent. It still has at most 63 hands, and the others appear as those go down.

**Test.** `a_raised_hand_is_listed_before_those_who_may_speak_and_are_silent`.
