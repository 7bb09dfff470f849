# Voices stopped at a relay that lost half of what it sent

Reports: none; found by the outside check.

**How it showed.** A listener went without a voice for 879 ms. In `sim` nearly every run had a gap of one to five seconds.

**Causes.** Repairs kept the picture going, so the viewer stayed. Its feed took the loss for a policer's, fell to twice the base, and left the voices out on purpose. The loss also misled the viewer's
own meter, to as little as a twentieth of the link. The next relay believed that for as long as it had not measured the link itself, which under a thin base can be for good.

**Fix.** A listener that sees scattered loss of both media and voices sends its standby ten reports. If nine are answered and the edge goes on losing, it changes edges, and tells the new one the rate from before
the loss (`crates/client/src/viewer/lossy.rs`). A feed that has not measured the link goes by its own first samples where those are higher than the viewer's word.
No run of 200 then had a gap of over 320 ms, where 128 had one of over 500. Under a base of 0.5 Mbit/s, the listeners had one freeze in 100 runs where they had ten.

**Tried.** Listening at the standby as well had helped in no run of 16. Leaving on any link tripled the freezes behind a shared policer, which passes the standby's small answers.
So at first only listeners on six times the base left. With the longer delay of crowded links, [all do who have over 2.5 times](thin-links-freeze-at-a-lossy-relay.md).

**Cost.** Ten small reports, at most every 2 s. A listener whose own link loses 15% changes edges for nothing about once in 40 s, which cost no freeze in 100 runs.
In a full cluster, those who leave make room at the lossy relay for newcomers, who can freeze there: in 15 runs of 436, and in 7 if nobody leaves. None who left froze, and stalls fell from 1.1 to 0.65 s a minute.

**What is left.** On 4.5 times the base, 1 run of 40 has a gap in a voice, where 36 of 60 did while those listeners stayed. In a full cluster 150 of 420 had one, of up to 1.5 s, and as many if nobody leaves.
`known_issue_voices_stop_on_a_thin_link_when_a_relay_loses_half_of_what_it_sends` is expected to fail.

**Tests.** `voices_go_on_when_a_relay_loses_half_of_what_it_sends` in `crates/lab/tests/freezes/voices.rs`, and the one in `lossy.rs`.
