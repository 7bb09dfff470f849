# A gaze storm raised a small call's egress by over a half

Reports: none; found by [the outside check](outside-check.md). **Open; no fix has been tried.**

**How it showed.** In a call of 40, egress in the busiest 100 ms of a storm was 1.51 times its mean before. The limit is 1.5. Nobody froze.

**Cause.** Not traced. It is no new fault: in simulation 1 seed of 30 is over the limit on caaae12, and 2 now. With twelve viewers the worst of 20 seeds is 1.68 there and 1.64 now.
Each viewer is held to its own link, and nothing limits a call's sum while relays have room.

**Test.** `known_issue_a_storm_in_a_small_call_can_raise_its_egress_by_over_a_half`, in `crates/lab/tests/freezes/sacrifice.rs`, is expected to fail.
