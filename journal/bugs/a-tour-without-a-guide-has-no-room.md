# A tour without a guide has no room

**Found by.** an independent test of voices, tours and WebSockets (clients-1). It is open.

**Severity:** medium. Newcomers get no microphone and no hand, although their link lets them speak. A mute is not shown, so by reading that microphone stays on.

**It takes:** plain use. Over 40 watch, and no guide is in the call, as when the guide's phone is away. Nobody has a hand up or a microphone on.

**Promises:** P42, P181, P514, P292, P331.

**What happened:** 15 s after the guide had left, 44 of 44 still listed the guide. A newcomer had pictures and was never sent `room`, so its `view` stays undefined, and the player hides the buttons that would end this (`web/src/ui/room.ts:120` and `:143`). A viewer whom the API muted was not told.

**Repeated** in 4 of 4 runs.

**Cause:** `publish` (`crates/relay/src/room.rs:446`) sends nothing while the list is empty, and in a large call it is unless somebody stands out.

**Test.** `known_issue_a_tour_without_a_guide_has_no_room`, which is expected to fail.
