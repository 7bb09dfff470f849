# A paused relay has listeners hear speech again

**Found by.** an independent test of voices, tours and WebSockets (clients-10). It is open.

**Severity:** low.

**It takes:** one fault. The relay of a speaker on a WebSocket is paused for 8 s. By reading, 1.3 s will do while four talk.

**Promises:** P41, P191 (never on top of itself).

**What happened:** when the relay woke, the listener's player played up to 1 s of talk from 8 s before again, in the middle of the present talk. Pauses of 2 s, and two runs by WebTransport, showed none.

**Repeated** in 3 of 4 runs, so exit 0 is no proof.

**Cause:** the relay reads what its socket has held, and passes it on. Relays and viewers remember only the last 256 packets of all speakers (`DuplicateFilter`, `crates/proto/src/wire/signal.rs:183`), and `web/src/room/voices.ts:37` plays any packet that is over a second old.

**Test.** `known_issue_a_paused_relay_repeats_speech`, which is expected to fail.
