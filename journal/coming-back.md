# Coming back to a cluster that has changed

**Problem.** Five of 15,000 new [random trials](random-trials.md) froze a far viewer for over 500 ms, all in the same way: its own link, or its
camera's, came back, or the camera restarted, and a relay had failed meanwhile. The clock starts when the link returns. At 140 ms of round trip an old
connection leaves about 330 ms for the keyframe, and a new one 190 less the wait for the next dial.

**Method.** As for [near misses](near-misses.md), a scratch build redrew the trials and listed every gap over 380 ms. In one kind every camera has an outage
or restarts. In the other every viewer is 100 to 150 ms away and has an outage, seven in ten of them ending near a relay's failure. One such trial holds
about 50 of these outages, where an ordinary one holds about 0.2. Figures are simulated, on a 32-core Xeon VM.

| | Trials | With a gap over 380 ms | Over 500 ms |
|---|---|---|---|
| Cameras, on the seeds that were debugged | 1,500 | 5, then 0 | 4, then 0 |
| Viewers, on seeds that were debugged | 2,500 | 324, then 206 | 62, then 36 |
| Viewers, on new seeds | 2,500, with 125,000 outages | 319, then 221 | 67, then 25 |

"Before" is e8fe256, and "then" d6ca7fc or just before it, with other work on thin links between them. Half way, the first 1,000 seeds showed 24 and then 9, and
new ones only 62 and then 43: that was the price of looking.

## Causes

| What went wrong | What changed |
|---|---|
| A viewer dialled 13 times a second all through an outage, and QUIC repeated each try. When a thin link came back, six handshakes were ahead of the keyframe | Tries get a quarter of the link, and a twentieth for the first 3 s. They stop once both relays have answered |
| Two relays were asked at once, because a standby counted as mute only after 400 ms, and never if it had yet to shake hands | The viewer knows when its own link is out: nothing has come from anyone for a round trip. The standby is then only offered a start |
| A new connection was closed when the old edge answered, but went on sending for a round trip, since a close waits for the stream | It is told to stop first |
| The one new connection led to a relay that was cut off, or to the edge again, and the others had been closed | Every relay that shakes hands is greeted, as a *scout*. One is asked. A good one also replaces a dead standby, two round trips sooner than asking the edge would |
| A keyframe was not repeated if the next frame had been begun, which is always so from a still camera | Only debts up to the keyframe count against its repeat |
| After an overflow, the relay resent every lost *copy* of the keyframe, though the first had arrived, and so held up the one packet that mattered | What has arrived once is owed no more |
| The standby was told to stop in the middle of its first frame, since a cut-off edge was "as far" | Not while the edge has been idle since it was asked |
| A relay that had just been reached said that it was alone and had nothing, a millisecond before it had the call | It waits for its anchor first |
| A relay new to the call asked the two best for it, and those were the two that had failed | It asks four |
| A restarted camera tried dead candidates 250 ms apart | Before its first frame it tries the next after 40 ms |
| Its first tiles flooded a thin uplink, and held up the repair of the first keyframe | None go before the first feedback |
| A newcomer came out of an outage at a relay that was cut off, and believed its "no camera" for 15 s, since lost dials counted as relays asked | Only those that answered count |

## A freeze of two seconds, with no fault at all

New seeds for cameras then showed one gap of 2.4 s. A viewer had lost eight packets of a chain, and at that moment the relay itself lacked a later
frame, which the camera had yet to resend. The relay writes off losses that the next frame does not need. It followed that frame's chain to the hole,
did not find the lost units, and forgot them, while their descendants stayed marked as sent. Nothing could be decoded until the next keyframe. A chain
with a hole now needs everything before it. The same could blur a tile. With 1% loss on every link, 4,000 trials then had no gap over 380 ms.

## Repairing what the viewer had

In new trial 40004754 a link came back from 200 ms out at a fifth of its rate. The standby completed the keyframe, but the edge had lost most of its own copy
and repaired that for 650 ms more, ahead of the next frame. A report now says whether the frame before the one due has been shown, and the edge then owes nothing of that chain.

## What did not help

| Tried | Trials over 500 ms |
|---|---|
| Sending the keyframe at 80% of the rate last seen | 9, then 11 of 1,000 |
| Believing that rate only up to five times the base, in place of nine | 31, then 30 of 1,200 |
| Holding a scout back for 35 ms, so that the old edge can answer first | 31 with, 34 without. Telling it to stop does the same for nothing |
| Not taking up an offer if the edge has become a home again | 28, then 32. An edge that was killed and restarted looks the same as one that was paused |
| Asking a scout whenever neither old relay has answered, even while packets are coming | 43, then 54 of 2,500: more double sending |
| One scout only, while the edge is sending | 37 with, 43 without, of 2,500. But its worst gaps were over a second, when that scout was the edge again |

Differences of five or so are noise: any change moves every packet.

## What is left

About one in 5,000 of those far outages still takes over 500 ms to heal, and at most 704 on the new seeds. Nearly all are one of these:

- Both relays failed during the one outage, or the second just as it ended, and a packet of the new handshake was lost.
- The link came back at half the rate that it had, and at three to five times the base, so the keyframe overflowed it.
- The keyframe alone takes over 300 ms, as a whole one from a still camera can (trial 5000001728: 41 kB on 1.07 Mbit/s, and 488 ms).

Two designs would go further, and neither is built. A keyframe sent in a rateless code would make every packet that gets through useful, from
whichever relay, so that floods and double sending would cost nothing. It needs a decoder in the browser. And a handshake of no round trips needs
session state on every relay, which rustls keeps only locally, and which WebTransport does not offer.
