# A pool of ingests

## The problem

An ingest was both the holder of a camera's connection and its tiler. A camera that DNS sent to a full one was refused beside an idle one. A drain cut
cameras off after 20 s, which lost about 50 frames while they dialled again. When an ingest died, the picture stayed away until the camera's app
noticed, and some apps never dial again.

## Options

| Design | Verdict |
|---|---|
| Redirect the camera | RTMP's redirect and reconnect requests are obeyed by few encoders, and SRT has none |
| A separate proxy program in front | One more thing to deploy, and a small installation pays for a hop that it does not need. It is kept as the case `--cores 0` |
| Always tile on another machine than the connection's | Every tiler's death is then survived, but a call depends on two machines, so it is interrupted twice as often |
| Probe at the front, and then choose | The front needs a decoder and a second copy of the rule for cores |
| **Offer the stream to one tiler after another** | Chosen |

The front keeps the stream from the last keyframe that its tiler has confirmed, or from its start while none has accepted it. A tiler that lets go has one of three
reasons, and all take the same path: it has no room for the full width, it drains, or it has gone. Each refusal costs a probe of about 0.6 s, so only the three
roomiest peers are asked.

A draining tiler is fed up to the next keyframe, and the next starts exactly there. In a test of 300 frames by RTMP and by SRT, 300 are saved. It hands a call on only
if a peer has the cores for it, one call at a time, since otherwise several would be promised the same room.

After a death the next tiler starts at the last confirmed keyframe. Waiting for the next would lose up to two seconds that had arrived, and would double the freeze. The price
is that the recording repeats those pictures. An export could drop them if both tilers gave the stream the same name and times, but each runs its own clock on the timestamps that it sees.

A front cannot hand on its own cameras, so its drain waits for them. That changes the default of `--drain-s`.

## Wrong guesses

- Two tests failed only by SRT, and the search began in the cutting of MPEG-TS. The cause was older: an ingest learns of a new call within 250 ms, and ffmpeg dials
  by SRT sooner than that. The key was refused as wrong. A key that fails is now looked at again half a second later.
- A tiler that had drained left its entry in the catalog's `spools/`, so its recordings never ended. It now reports once more before it exits.
- Listing only the ingests that have room looked cheaper. But a camera that drops out has its cores kept for 75 s, which may be just what fills its tiler, and it must find that one again.

## Not solved

- With open groups of pictures, as x265 makes by default, the few pictures that lead a keyframe cannot be decoded by the next tiler.
- If a tiler's machine never returns, the last second that it had confirmed and not yet saved is lost with its spool.
