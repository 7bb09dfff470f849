# A tiler's crash in a stall puts talk 11 s early, and on top of itself

**Found by.** an independent test of voices, tours and WebSockets (clients-5). It is open.

**Severity:** medium. Up to 10 s of talk cannot be understood, and later talk is beside the wrong pictures. No note says so.

**It takes:** one fault, a tiler's crash, while the camera's link stalls.

**Promises:** P191 (never on top of itself), P46, P513 (in its place).

**What happened:** with a standby, all that was said from the crash until the next tiler had caught up is mixed over the talk of the stall, 11 s before its pictures. Without a standby (`--no-standby`) the export has a still of 11 s although no picture is missing, and that talk is up to 13.6 s before its pictures. The same stall without a crash, or with a drain, is right.

**Repeated** in 6 of 6 runs with a standby, and 2 of 2 without. One more was void.

**Cause:** the new tiler begins with the stall's first pictures, and puts the voices of the present beside them. `hand_over` (`recorded_voices.rs:97`) tells it that the last take broke off when it was last heard, and not at its last frame, and `VoiceQueue::add_to` (`crates/media/src/voices/queue.rs:151`) knows nothing of the stall.

**Test.** `known_issue_a_tilers_crash_in_a_stall_puts_speech_on_top_of_itself`, which is expected to fail.
