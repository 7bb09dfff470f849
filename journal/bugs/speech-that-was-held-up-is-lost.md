# Speech that was held up is lost

**Found by.** An independent check of the promises (core-41).

**How it showed.** A speaker's WebSocket stood still for 1.3 s, and the export lacked 0.7 to 1.5 s of what it had said. At 0.6 s nothing was missing.

**Cause.** Relays limit each speaker's packets and bytes, and drop the part of a burst that exceeds either.

**Test.** `known_issue_speech_that_was_held_up_is_lost`. No fix has been tried. A larger burst would also reach every listener, on links that have no room for it.

**Since then** this has been [settled](../voices-without-a-camera.md), and its tests are in `relay/tests/cluster/recorded_talk.rs`.
