# Getting the base through loss: one urgency

**Problem.** Each failing trial had added a trigger: second copies above an RTT of 90 ms, a pause of the tiles after an overflow, another after a
repeated loss, a recovery after a fall of the link, and one at a late start. Each guessed at the same thing, how near the viewer is to running out
of the base, which the relay can work out from the viewer's own reports.

**Now** (`feed/recovery.rs`, commit 25fae65, whose parent has the old design). When a run of the base is lost, or a feed starts, the relay asks by how
much data sent now would miss its frame.

| Urgency | When | What happens |
|---|---|---|
| Normal | There is time for another try | It is retransmitted |
| Tight | This try is the last that is in time | It is sent twice, 30 ms apart |
| Critical | It is over 200 ms late already | Tiles pause as well, and what is unconfirmed of the unit is repeated |

It has three parameters fewer and one file instead of three, but hardly fewer lines.

## The comparison

`panorelay chaos --from SEED --seeds N --gaps`. Each cell has the failures, and the gaps over 300 ms.

| From | Trials | Old (3834615) | One urgency |
|---|---|---|---|
| 81000000 | 500 | 0, 3 | 0, 3 |
| 5000810000 | 200 | 0, 1 | 0, 5 |
| 7000810000 | 500 | 0, 6 | 0, 8 |
| 8000810000 | 300 | 0, 2 | 0, 3 |

So it is no worse in failures. **It is not shown to be no worse in gaps:** 19 against 12, in 15 trials against 11. That is within chance, and the
second build also had a new planner, egress and congestion control. We read the six new trials with gaps in the second and third rows. In three, the
viewer was changing relay and lost no packet. Two had lost packets at an RTT of about 130 ms, and one was on a link that kept dropping them.

## What failed

- *No urgency without a due time in this take.* A viewer that comes back after the camera has restarted names a frame of the old take. One lost packet of
  the new keyframe then froze trials 9002103 and 5000010209. Its picture has stopped, so it counts as waiting for the newest frame.
- *"A viewer that has shown nothing cannot freeze",* so its first chain kept to slow start, to spare its neighbours. But a viewer that returns to a new
  take looks the same, and trials 4000010624 and 5000010209 failed. The base overtakes slow start for everyone again.

`crates/lab/tests/loss_recovery.rs` scripts these situations, and asserts that they arose. The pinned seeds stay as well.

**Not tried without:** the floor on the base's rate, presuming loss after a fall, the second start on a flooded link, and the small frame before a large
one. Each is for an event so rare that only thousands of trials could show it to be useless.
