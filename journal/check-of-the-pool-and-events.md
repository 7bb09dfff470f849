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
| A paused tiler lost seven frames, once | Probably that a tiler whose take is replaced dropped what it had yet to encode, unless it was draining | The first fix recorded the rest only if the stream had ended, which is a race for a tiler that wakes. Eight tries to force the loss by pauses failed. A long backlog was never at risk, which was a second wrong guess: a take that was stopped dropped only a short one. Pausing it then lost 12 and 14 frames. Now a replaced call always closes its connection and records the rest |
| Two calls of 6 s during one outage of etcd were billed as 37 s | The ledger counts no seconds in an outage, so the second call continued the first | Pauses are also taken from the reports' own times. The two still make one start and one end |
| A relay that woke after a call's end made six viewers join and leave again | Its last readings found no stay, and began new ones | They are ignored, and their bytes are not billed |
| A drain lost three pictures of an open group | They come after the keyframe and are shown before it, so neither tiler had both their references | The old tiler gets a postscript: those pictures, the keyframe, and the sound that is due before it. An overlap of a whole group would be simpler, but would repeat seconds in every drain |
| A viewer who closed one of two tabs left and joined again | A farewell ended the seat's stay after 2 s, and the other tab spoke only every 5 s | Readings name their session, and a stay waits for the next word of its other sessions |
| A camera that hung was billed 12 s for 6 | SRT's timeout flushed its last frames 5 s later, and a pause was taken off only once the camera counted as lost | Any time in which no home hears frames is taken off |

## A stale front

A front that had lost its tiler could find another seconds later, when its camera had long connected elsewhere. Its take was then the later one, and put the camera out.

- Ranking by when the camera connected would be exact, but a take's number is also its time in listings and exports.
- Asking the pool who has the call fails beyond the 32 peers that an ingest knows, and for a front that tiles the stream itself while it is cut off.
- **Chosen:** a moved stream's takes are numbered from the moment when its tiler was last heard, plus the time for which the camera has gone on sending. Any later connection outranks them.
  That needs a new take for that connection, so one that follows a peer's stream no longer continues its take. A tiler that has both refuses the stale one.

A busy test run then showed the converse. A tiler waited for a hung front to end its stream, so the camera's new connection stood behind that until the call's timeout of 75 s.
The test had passed because it set that to 10 s. A closed link is now given up after a second of silence. A front that wakes has what it still held recorded by another tiler, under a number too old to go live.
That take was first ranked last, as if its clock had been set back, so it now states how long ago it was filmed.

## Gradual refresh

A stream with intra refresh marks keyframes from which a decoder shows nothing for a whole refresh, and a drain lost those 22 pictures.
A postscript of a whole refresh kept them, but the picture stood still while it was collected, and 0.4 s of sound was lost in two runs of six. The new tiler now starts two such keyframes back.
