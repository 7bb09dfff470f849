# An independent check of cameras, the room, replays and events

Three relays, etcd, up to four ingests and ffmpeg ran as processes on a very busy machine. Scripted viewers spoke the protocol over WebSockets.
No browser was used but for the embedding scripts, and most combinations ran once.

## What broke

| Steps | What happened | Cause | On a second try |
|---|---|---|---|
| Start a relay with an empty disk while etcd is down or out of its reach | Removed, muted and revoked viewers talked there with an honest one, under the mark *Locked*, in all nine runs | It had no members, and so nobody to wait for | Nobody was heard, in six runs |
| Drain the tiler of an RTMP stream with intra refresh | 22 pictures and 0.5 s of sound were lost each time, and `dropped` was 0 | FLV marks a recovery point as a keyframe, but a new decoder gives nothing until the refresh is through | Nothing was lost, in four runs with drains, kills and pauses |
| Change the tiler, and export | The sound crackled for half of the overlap, with 12 to 17 clicks for two changes | Frames were placed by times that are rounded to a millisecond | About one click is left at each change |
| Pause a front, let the camera dial another, and resume it | The export had pictures 0 to 149, 300 to 599, and then 150 to about 240, in all four runs | The late take's number was backdated and its age was not, so the catalog ranked it last | They were in order, in four runs |
| Pass a call through an ingest with `--cores 0` | Its status called the healthy call ended, and the server too busy | It noted its own refusal before it asked its peers | The status lists no such call |
| Let the 33 bits of an MPEG-TS clock wrap | The export warned that sound might be 26 hours out of step | The wrap was taken for a fault | There is no warning |

## What held

**Cameras.** Each picture bore its number, and each quarter second of sound had a tone of its own. Both were read back from the export. There were 14 kinds of stream, 384 wide and 20 s long:
5 to 60 frames/s, an uneven rate, open groups of H.264 and HEVC, only keyframes, a single keyframe, intra refresh, and AAC, 5.1 at 8 kHz, MP3, Opus or no sound.
They went by RTMP, SRT and file in about 65 runs. Tilers were drained, killed and paused, also twice in a row, during a drain, at a stream's start and end, and together with their front.
But for the cases above, every picture that reached a surviving front was in the export, in order. After the fixes, sound was within 40 ms, and at most 35 ms of it was silent at a change.

An ingest was cut off from the relays and etcd for 605 s, and killed in the middle. The export had all 18,300 pictures and unbroken sound, and they were saved 10 s after the cut ended.
The 14 scripts of faults that other servers' users have reported all passed.

**The room.** Five viewers who were removed, revoked, absent at the lock or new tried their oldest ticket, their newest and none, while two muted ones talked. Each of four runs after the fix had eleven faults:
relays were killed, wiped, paused and cut off, everything restarted without etcd, and wall clocks were wrong by three minutes to two days. Nobody who was out got a picture or a voice,
none of the seven was heard, and a viewer with an expired token stayed in.

**Replays.** A client asked for every frame, whatever its outline said. A link played neither a later take, nor another call, nor the live one. Playing stopped 0.4 s after a revocation,
1.9 s after an expiry and up to 1.5 s after a deletion. Revoked links stayed so through a restart of all relays without etcd. A viewer who was removed and let in again could not go back to
the time between, but for the chain that is named below. The same script showed both of the earlier faults on the build from before their fix.

**Events.** A receiver answered 500, redirected, and took 20 s, and the posting relay was killed and paused in mid-request. All 16 events arrived in order, with good signatures.
200 viewers went through a relay's kill and pauses of etcd and a relay. Each joined and left once, and was billed within -0.8 to +0.6 s of its own count.

## What is left

- Whoever comes in is sent the base's chain. That holds every fourth picture of up to 128 frames before its admission, without sound.
- `live_seconds` leaves out the time in which no picture came. It was as little as 12 for 20 s that were all recorded, after a front and its tiler had been paused.
- A call that ends and starts again while etcd is down makes one `call.ended`. The time between is not billed.
- A stream by SRT with intra refresh has no place for a cut. A drain waits for its end, and after a kill the new tiler begins it again from the start.
- An ingest that restarted while it was cut off said that two frames were on two relays' disks, beside the true problem that no relay answered. We did not look for the cause.

## The script of the replay's figures

[Two changes](replay-turns.md#most-of-the-miss-was-the-scripts) were compared with [the measure](../docs/dev/measuring.md).

- Throttling from the start is as strict, since the link is meant to be steady.
- Waiting out a late turn is less strict. The player's meter owes only the level from before the turn, so a view that has stayed soft owes the low level, and its next turn passes.
  In the measure the link decides what is owed, and no head waits for the picture.

The figure for 4K on 12 Mbit/s stands all the same: every screen had the top level, and no turn was waited for. Those for 8K and for thinner links only say how often a turn left the view no softer.
