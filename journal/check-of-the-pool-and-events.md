# A check of the pool and the events

An independent check ran three relays, etcd, up to four ingests and ffmpeg as processes. Each picture bore its number, which was read back from the export.
The streams were 16 s of H.264 with B-frames or HEVC, with sound, by RTMP and SRT. Not every combination was tried, and most only once.

- A drain of tiler and front together kept all 480 pictures if the GOPs were closed. About 40 ms of sound is silent at the cut. With open GOPs, three pictures were lost.
- A killed tiler lost no picture in five runs. A paused one lost seven in one run of ten. A camera whose front was killed went on through another.
- A front that woke from a pause took the call from the camera's newer connection, in both runs.
- At 1920x960 by RTMP on four quiet cores, `watch` froze for 702, 331 and 347 ms after a tiler's kill, and 1,580, 1,050 and 1,192 ms after its pause.
  The API said `reconnecting` 1.5, 1.5 and 0.4 s after a front's kill, and 2.3, 2.0 and 3.1 s after its pause.
- 200 viewers went through a relay's kill, a 6 s pause of etcd and a relay's pause. Each joined and left once, and was billed within -1.1 to +0.2 s of its own count.
  A call that was closed or deleted while its camera was away ended within 3 s, with the right time.
- Shared, watch and replay tokens were each tried on 60 requests of the API. They opened only `GET /api/viewer` of their own call, and could not list or export.
  The limit on going back in a live call was only read. The webhook and the export's download URL were not tried.

## What it found

| Finding | Cause | Outcome |
|---|---|---|
| A front that woke took the call back, and the live camera lost about 2 s | Its timer fired before it had read the socket, so it took a healthy tiler for lost | Silence is counted in five waits, of which its own pause uses up one |
| A paused tiler lost seven frames, once | Probably that a tiler whose take is replaced dropped what it had yet to encode, unless it was draining | It now records the rest if its stream has ended. Eight tries to force the loss failed, so no test shows the cure |
| Two calls of 6 s during one outage of etcd were billed as 37 s | The ledger counts no seconds in an outage, so the second call continued the first | Pauses are also taken from the reports' own times. The two still make one start and one end |
| A relay that woke after a call's end made six viewers join and leave again | Its last readings found no stay, and began new ones | They are ignored, and their bytes are not billed |

The other findings are in [the known issues](../docs/known-issues.md). The whole cure for a stale front is to rank a moved stream by when its camera connected, which is not built.
