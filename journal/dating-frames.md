# Dating frames across a camera's absence

**The problem.** A camera that connects anew within 75 s goes on in the same take, and frames are numbered without a gap. So [every later moment was dated too early](bugs/a-reconnection-misdated-later-frames.md), by the sum of the absences.
A gap of over a second within one connection is left out too, and had the same effect.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Begin a take at each reconnection | It misses gaps within a connection, and a flapping camera would make thousands of takes |
| Number frames through the gap | An absence would be unsaved frames, which readers report as lost |
| Read each unit's time of capture | Old takes have that too. But a held-back frame is captured late, a note would need a read of its frame, and marks on a time line a read of all |
| Date a note by when it is written | It does nothing for notes in a replay, snapshots or marks |
| **List the stalls in the manifest** | Chosen. The camera already worked out when each frame was filmed, so that a deletion spares later ones |

## What counts as a stall

Late frames may have been held back on their way, or filmed late. Arrival cannot tell those apart: on a thin uplink, and in a backlog that a new take has overtaken, frames never catch up.
So the camera's timestamps decide, and arrival only bounds them. A reconnection counts by arrival, since timestamps begin again. A skip of the timestamps counts as far as frames really come later, so a clock that merely jumps by an hour adds nothing.

A stall's length shrinks as later frames catch up with the decoder's opening, so the list cannot merge as a set. It has a revision, and the higher stands. A commit that brings a new revision writes the take's record, so a frame is never confirmed long before its date.

The list goes with each manifest, four times a second. That bounds it to 32 entries, and a publisher begins a new take at 24. Merging the smallest stalls would have saved those takes, and been wrong by minutes.

## Results

These are from real processes, with ffmpeg as the camera by RTMP, on a busy machine.

| Case | Listed |
|---|---|
| 24 s without a fault | Nothing |
| The sender is stopped for 8 s, and catches up | Nothing |
| Its timestamps skip 12 s, while it sends nothing | 11.6 s |
| 28 connections of 1.5 s, 2 s apart | Two takes. Each connection's first frame is dated 0.1 to 0.7 s after its ffmpeg was started |

**Wrong guess.** Delays were first to count from the take's first frame. That frame waits for the encoder to start, so all later dates would have been early by as much. They count from the take's date.

## What is left

- Takes of earlier releases have no list.
- A camera that pauses its own clock, and keeps its connection, is believed.
- A backlog that is encoded from a log after a crash has no list, so a gap within it is left out of its dates.
- Sound that comes seconds late is heard beside stills, which add frames. Later dates are then off by up to that much.
