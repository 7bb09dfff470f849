# Saving paused behind a recorder's stale report

**How it showed.** An outside check saw saving pause for 2,234 ms, against a limit of 2 s, when an ingest began to pass only small packets. No frame was lost.

**The cause.** That relay's recorder stream was blocked, so its last report stood. By that report the other home seemed to be behind, or neither did, and the camera began its wait anew.

**The first cure was partial.** The whole pause counts against the home that is awaited in the end. Of 26 simulated RTTs from 100 to 150 ms, three still paused for 2.0 to 3.6 s.

**What failed.** eb44c9bb also left a home whose recorder had missed two heartbeats while the other spoke. The worst of the 26 was then 1,972 ms, but a viewer froze in overload trial 15000000003, which passes without it.
That was not traced: a recorder that is short of CPU may fall silent too. Applying the rule only where the ordinary one blames nobody or the other home brought the pause back. It was removed.

**The fix.** Traces showed the same cause at [a throttled home](saving-paused-at-a-lossy-home-of-a-swinging-uplink.md), whose recorder is never silent for long: it passes no frames on and reports late, so the camera replaced the sound home first.
A missed heartbeat now counts against a recorder for 2 s. Once saving has paused for about 0.8 s, the camera leaves the only home that has missed one. Trial 15000000003 passed with that rule.

| Runs of 60 on fresh seeds with a pause of over 2 s; over 3 s | Before | On any uplink | Not while both paths lose 5%, as kept |
|---|---|---|---|
| Five ingests in turn pass only small packets | 3; 0 | 0; 0 | 0; 0 |
| The same, on a swinging uplink | 7; 5 | 1; 0 | 2; 0 |
| They can send 0.1 to 1 Mbit/s, on a swinging uplink | 21; 7 | 9; 1 | 9; 1 |
| No relay ails, and a far uplink loses 10% | 44; 13 | 50; 26, and one more saved next to nothing | 44; 13 |

None of those runs froze a viewer. On 40 other seeds of the third row, 16 paused for over 2 s. Going only by a present silence left 9, acting after 0.5 s left 6, and acting after 0.8 s left 2.
Requiring both paths to be sound lost most of the gain (3 in the first row, and 16 in the third).

**The cost.** At 3% of loss a run had 4.7 changes of home, and 4.2 under that stricter form.

**The test** is `saving_goes_on_when_far_ingests_pass_only_small_packets`.
