# Voices stopped at a relay that a failover had filled

Reports: none; found by the outside check.

**How it showed.** In a full cluster a listener went without a voice for 700 to 900 ms after a relay's failure, while its picture went on. In `sim` it was over 500 ms in 9 runs of 12, and up to 5.6 s.

**Cause.** Voices got only what the bases left of the 63% of the egress that admission fills. A failover takes a relay beyond that until viewers have been moved off, so they got nothing, though tiles did.

**Fix.** Voices and pointers may always take 4% of the egress, if the bases and recordings leave that. They still give way while bases have been queuing for 200 ms.
No gap was then over 500 ms in 24 runs, and the longest freeze was the same, at 349 ms. Where a relay's listeners need more than that share, the voices that began last are still left out.

**It came back** where all of a full relay's viewers listen, and with real processes. There were three causes:

- A failover falls unevenly, and 4% among all listeners was less than one voice. So nobody heard any until viewers had been moved off.
- Every voice stopped for as long as bases queued, even if they took a hundredth of the egress.
- The busy relay's pauses misled a viewer's meter, and [its next relay believed it](voices-stop-at-a-lossy-relay.md), for up to 16 s.

Voices now go [in bundles](voices-do-not-fit-on-a-thin-link.md) before any is left out. Those may take 15% of the egress if the bases and recordings leave that, and 2% once bases have been queuing for 300 ms.
Runs with a gap of over 500 ms fell from 81 of 100 to none with one or two voices, and from 15 of 50 to 3 with four. In those three, one listener's feed took its link for overloaded, which was [mended later](../overdue-base.md#voices).
On 40 other seeds each, it was 1 run with one voice, in which a whole relay's listeners had 579 ms, and 5 with four. Voices still give way to bases that have been queuing for that long.
With real processes, a seed that had left five listeners gaps of up to 962 ms had none over 224.

Letting bundles go by the rate that the viewer reports, if that is over three times the base's room and the link lately had room, changed nothing: 4 runs of 40 with it and without. It was not kept.

**Cost.** A keyframe that goes to all of a full relay's viewers takes up to 45 ms longer. Stalls rose from 205 to 219 ms a minute, and nobody froze in 220 runs, nor in 90 in which admission had reserved nothing for voices.

**Tests.** `voices_go_on_at_a_relay_that_a_failover_has_filled` and `voices_go_on_through_failures_in_a_full_cluster_where_everyone_listens`, in `crates/lab/tests/freezes/voices.rs`. The last case of `voices_that_begin_in_a_full_relay_get_only_what_the_bases_leave_and_tiles_make_way` had asserted that they get nothing.
