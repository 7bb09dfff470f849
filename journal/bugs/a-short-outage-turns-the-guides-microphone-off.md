# A short outage turns the guide's microphone off, and nothing says so

**Found by.** an independent test of voices, tours and WebSockets (clients-7). It is open.

**Severity:** medium to high. The guide talks on, and is neither heard nor recorded for the rest of the visit. By reading, raised hands go down too.

**It takes:** plain use. A page hears nothing for 2 s, and a new take begins within 10 s of its return. An outage of the site's link does both, since the camera then connects anew or jumps. So does a tiler's drain.

**Promises:** P181 and P514, and the guide to calls, which lists when the microphone goes off; P46, P191.

**What happened:** after an outage of 4 s the call went on in one recording, with the page `live`. Its microphone was off, with no *Mic off* mark and no toast. Only its button shows it.

**Repeated** in 2 of 2 runs of the script, in 13 of 18 tries with a drain (both transports), and unasked in two runs of clients-3 (probably in two more).

**Cause:** `was_away` (`crates/wasm/src/status.rs:135`, used at `session.rs:261`) takes any take after 2 s of silence for another visit, although a visit ends only after 75 s or by an order. `web/src/viewer.ts:311` then turns the microphone off in silence.

**Test.** `known_issue_a_short_outage_turns_the_guides_microphone_off`, which is expected to fail.
