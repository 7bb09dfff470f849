# A tour's guide does not see raised hands

**Found by.** an independent test of voices, tours and WebSockets (clients-8). It is open.

**Severity:** low to medium.

**It takes:** plain use in a long tour. The guide has let 63 listeners speak, who are still there and silent. Or over 63 hands are up.

**Promises:** "The guide then sees raised hands" (calls), P331, P47.

**What happened:** the guide saw 0 of 5 hands. Of 80 hands it saw those of the 63 lowest seats, with no count of the rest. The pages of seats have no hands.

**Repeated** in 3 of 3 runs.

**Cause:** anyone who was ever allowed stays listed (`stands_out` in `crates/relay/src/room.rs`), and `RoomState::list` (`crates/proto/src/room.rs`) cuts the list at 64 with the role ranked before the hand.

**Test.** `known_issue_a_tours_guide_does_not_see_raised_hands`, which is expected to fail.
