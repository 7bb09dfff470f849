# Saving paused behind a recorder's stale report

**How it showed.** An outside check saw saving pause for 2,234 ms, against a limit of 2 s, when an ingest began to pass only small packets. No frame was lost.

**The cause.** That relay's recorder stream was blocked, so its last report stood. By that report the other home seemed to be behind, or neither did, and the camera began its wait anew.

**It is cured only in part.** The whole pause now counts against the home that is awaited in the end. Of 26 simulated RTTs from 100 to 150 ms, three still pause for 2.0 to 3.6 s.

**What failed.** eb44c9bb also left a home whose recorder had missed two heartbeats while the other spoke. The worst of the 26 was then 1,972 ms, but a viewer froze in overload trial 15000000003, which passes without it.
That was not traced: a recorder that is short of CPU may fall silent too. Applying the rule only where the ordinary one blames nobody or the other home brought the pause back. It was removed.

**The test** is `known_issue_saving_pauses_for_over_two_seconds_when_far_ingests_pass_only_small_packets`.
