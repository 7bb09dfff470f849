# Saving paused behind a recorder's stale report

**How it showed.** An outside check saw saving pause for 2,234 ms, against a limit of 2 s, when an ingest began to pass only small packets. No frame was lost.

**The cause.** That relay's recorder stream was blocked, so its last report stood. By that report the other home seemed to be behind, or neither did, and the camera began its wait anew.

**The fix.** Counting the whole pause against the home that is awaited in the end was not enough: of 26 simulated RTTs from 100 to 150 ms, three still paused for 2.0 to 3.6 s.
Once saving has paused for long, the camera now also leaves a home whose recorder has missed two heartbeats while the other speaks. The worst of the 26 is then 1,972 ms,
of which 900 are the timeout and the rest about six round trips of moving.

**The test** is `saving_pauses_for_under_two_seconds_when_one_ingest_after_another_passes_only_small_packets`.
