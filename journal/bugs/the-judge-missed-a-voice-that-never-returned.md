# The judge missed a voice that never returned

Reports: none; found while fitting voices on thin links.

**How it showed.** Behind a policer, 905 of 2,400 listeners ended a run without some voice, and only 3 had a gap.

**Cause.** A gap was the time between two packets of one speaker, so a silence counted only once it had ended.

**Fix.** The judge works out when each speaker and each listener were both in the call, from 2 s after their admission (`crates/lab/src/judge/voices.rs`). The time before a voice's first packet
and after its last is a gap too, and all of it if none came. Calls with over four speakers are judged as before, since relays leave some out on purpose. Every test of voices still passed. It costs nothing.

**Test.** `a_voice_that_comes_late_or_stops_for_good_or_never_comes_has_a_gap`, in `crates/lab/src/history/voices.rs`.
