# A tour without a guide keeps passing for a small call

**Found by.** an independent test of voices, tours and WebSockets (clients-2). It is open.

**Severity:** medium. Listeners' messages and names reach the audience, which a tour must not allow.

**It takes:** plain use. As clients-1, with the viewers at several relays, each of which has under 41. The script spreads them by their tickets.

**Promises:** P330, P47.

**What happened:** of 40 messages to everyone in a call of 60, 7 to 9 were confirmed and read, and the others refused as `tour`. Listeners were sent 20 listeners' names and an audience of 40, and in another run the names of all 48.

**Repeated** in 4 of 4 runs for the messages, and 2 of 4 for the names.

**Cause:** an empty list makes the room "unused", so its state is not repeated (`crates/relay/src/router/room/mod.rs:171`) and expires after 1.5 s (`:159`). Each relay then counts only its own viewers, lists them, and learns anew that the call is large.

**Test.** `known_issue_a_tour_without_a_guide_passes_for_a_small_call`, which is expected to fail.
