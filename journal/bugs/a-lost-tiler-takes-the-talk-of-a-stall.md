# A lost tiler takes the talk of a camera's stall with it, unnamed

**Found by.** an independent test of voices, tours and WebSockets (clients-4). It is open.

**Severity:** medium to high. The recording is `whole`, and the export says that the next take "follows without a gap".

**It takes:** one fault, a tiler that is lost with its spool, while the camera's link stalls.

**Promises:** P191, P513 (the mark stays for at most 2.5 s of lost talk, and an export names it), P46. The advice of the known issues was "Run a pool".

**What happened:** 11 s into a stall the tiler was lost. 8.6 s of talk under the mark *Recording* are missing, which is all of the stall but its last 2 s. Every picture is there.

**Repeated** in 4 of 4 runs. In one, 3 s into the stall, 0.6 s were lost.

**Cause:** voices that wait for a frame are only in the tiler's own log (`crates/publisher/src/spool/claims.rs:104`). The front has none, and homes keep only 2.25 s (`crates/relay/src/router/room/recorded_voices.rs:84`). The export names lost speech only at a gap between pictures.

**Test.** `known_issue_a_lost_tiler_takes_the_talk_of_a_stall`, which is expected to fail.
