# Speech that a WebSocket has held up is dropped from the export, in silence

**Found by.** an independent test of voices, tours and WebSockets (clients-3). It is open.

**Severity:** high. Talk that reached the relays and the listeners is not in the MP4, and no note says so.

**It takes:** plain use. A speaker in Chromium is on a WebSocket, and its link stalls for 1.5 s or more.

**Promises:** P512, P191, P46, P241.

**What happened:** after stalls of 1.5, 3 and 6 s, a listener got every packet. The MP4 lacks all that was said in each stall, 10.6 s in all. Stalls of 0.6 and 1 s lose nothing. The listener's packets came as `0-262 346-355 263-345 356-`: the present overtakes what was held up.

**Repeated** in 7 of 7 runs in which the microphone stayed on (see clients-7), with and without video.

**Cause:** the page dials another relay in the stall, or one of its two sockets recovers first, so new packets arrive before TCP has resent the old. `Speaker::write` (`crates/media/src/voices/mixer.rs:189`) takes every packet with a lower index than the last for one that "has been concealed already", although only five in a row ever are. By reading, the player's listeners hear it out of order, and drop parts of it (`web/src/room/voices.ts:37`).

**Test.** `known_issue_held_up_speech_by_websocket_is_not_exported`, which is expected to fail.
