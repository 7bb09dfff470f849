# A gaze storm raised a small call's egress by over a half

Reports: none; found by [the outside check](../outside-check.md). **Open.**

**How it showed.** In a call of 40, egress in the busiest 100 ms of a storm was 1.51 times its mean before. The limit is 1.5. Nobody froze.

**Cause.** Not traced. It is no new fault: in simulation 1 seed of 30 is over the limit on caaae12, and 2 now. With twelve viewers the worst of 20 seeds is 1.68 there and 1.64 now.
Each viewer is held to its own link, and nothing limits a call's sum while relays have room.

**Tried.** Each shard held back a call's tiles while the last 50 ms had over 1.3 times the call's mean egress. With twelve viewers, on 60 fresh seeds:

| The limit holds | Storms over 1.5 | The worst | Runs that fail `sharp` | Turns in time |
|---|---|---|---|---|
| Never | 12 | 1.78 | 1 | 92.2% |
| Always | 18 | 1.84 | 29 | 82.6% |
| For 2 s once three tenths of reports show a fast turn | 5 | 1.68 | 7 | 91.5% |

Neither was kept. The first lowers the mean that a storm is compared with. The second breaks the promise of a sharp view about as often as it mends this one.

**Test.** `known_issue_a_storm_in_a_small_call_can_raise_its_egress_by_over_a_half`, in `crates/lab/tests/freezes/sacrifice.rs`, is expected to fail.
