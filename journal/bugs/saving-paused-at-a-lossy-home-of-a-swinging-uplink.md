# Saving paused when a home of a camera on a swinging uplink lost what it sent

Reports: none; found by [the outside check](../outside-check.md). **Fixed for random loss, and open for a throttle.**

**How it showed.** With `--record=fit` on an uplink of 3 to 12 Mbit/s, saving paused for 2,097 ms while a relay could send only small packets. The limit is 2 s. No frame was lost.
The simulator lacks that very fault. With five homes in turn losing half of what they send, saving paused for over 2 s in 7 runs of 17, and for up to 3.4 s.

**Cause.** The camera judged a home's path only by what was lost on the way there. Enough feedback came back that such a home seemed sound, so it was left only once its recorder counted as stuck or as holding saving up.

**Fix.** Each feedback begins where the third before it ended, so the camera can tell when some was lost. A home that loses over about a quarter, while the other loses under 7%, is replaced once saving has paused for 500 ms,
like one whose path alone is congested. Nothing changes on the wire.

| 150 runs on fresh seeds, each with two ingests that ail for 6 s | Pauses over 2 s | Over 3 s | View at the base | Changes of home in a run |
|---|---|---|---|---|
| Half of what it sends is lost | 11 to 0 | 0 to 0 | 40% to 9% | 2.9 to 4.2 |
| It can send 0.1 to 1 Mbit/s | 52 to 41 | 18 to 7 | 18% to 16% | 3.7, both |

**Cost.** Those changes of home. In 420 runs on lossy, jittery, policed and swinging uplinks with no ailing home, the freezes, pauses and changes of home were the same. No saved frame was lost.

**What is left.** The second row, which is nearer to what the check did. [The next check](../outside-check.md#what-the-seventeenth-round-broke) again had a pause of 2,182 ms at its own fault. In traces the camera often blamed the sound home first. [Going by missed heartbeats](saving-paused-behind-a-stale-report.md) took the runs with such a pause from 21 of 60 to 9.

**Tests.** `saving_goes_on_when_homes_of_a_camera_on_a_swinging_uplink_lose_what_they_send`, in `crates/lab/tests/recording.rs`, and the one in `crates/cc/src/receiver.rs`.
`known_issue_saving_pauses_when_homes_of_a_camera_on_a_swinging_uplink_can_send_little` is expected to fail.
