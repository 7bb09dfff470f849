# One log of a stream

## The problem

Five buffers each held part of a stream: a queue for each decoder, its spill to temporary files, a window of the recent past, a front's tail of raw bytes, and the log on disk.
Each had its own rule for what to forget, and nobody asked whether a picture was *saved*.

- A front forgot what its tiler had taken. A tiler without relays that was then lost [took 107 pictures with it](bugs/a-lost-tiler-took-its-unsaved-frames.md).
- A front dropped a stream that it had accepted, if no tiler answered.
- A front and each of its tilers timed the stream separately, and had to agree. A second parser found where the raw bytes could be cut. Most bugs of moves were in those two.
- A deletion was [a range of times](deletions-in-the-stream.md) that had to reach every copy, and did not.

## Options

| Design | Verdict |
|---|---|
| Keep the front's tail of bytes back to the saved time, and give it to the next tiler | [Built earlier, and undone](bugs/a-lost-tiler-took-its-unsaved-frames.md). Old pictures went live, and it held only 128 MiB |
| The same on disk, beside the tail | Not built. It adds a sixth buffer, and keeps both clocks |
| **One log of timed pieces, written where the stream is accepted, with a cursor for each reader** | Chosen |
| Only the front has a log, and tilers keep nothing | Not built. A tiler needs the present in order to jump over a backlog, and a place for voices. Its own log also outlasts the loss of the front |
| Send the unsaved stretch ahead of the live stream on one link | Not built. Live viewers would wait for it: an outage of a minute is 450 MB at 8K |
| Let the front encode every backlog | Kept as the last resort. A front may have few cores |

## The design

The front takes the stream apart and times it once. The link carries timed pieces, in the records that the log has on disk. So a tiler has no clock, and a share can begin at any picture:
its reader starts at the keyframe before, and leaves out what comes earlier, as a backlog after a crash always has.

A tiler keeps its share in a log of the same kind. Five times a second it says how far each take is *saved*, and how far it has played. The front writes that where a lone ingest writes how far its own takes are kept.
So a front's crash needs no rule of its own.

The front needs no list of what to send again. A picture is covered by a take, lent to a tiler, reserved for the next live tiler, or else it is a backlog.
A backlog goes on a link of its own into a tiler's spool, and is recorded from there by the code for crashes, which has no way to go live. The tiler answers once its spool is clear of it.

A deletion erases the log, ends all its loans and renames it. Only the pictures since the last keyframe stay, for decoding.

An input in another container is put in MPEG-TS by a second ffmpeg, and then takes the same way. Logging its raw bytes was not built, since a log must know where a keyframe is in order to drop what is saved.
Encoding our own converted pictures would take every input, but only as fast as they decode, so a burst would still be lost. Copying loses what only the container says, so such pictures are encoded with it, and a stated pose or bounds are refused.

## What each change gave

| Change | Before | After |
|---|---|---|
| Trimming at the saved time, and backlogs | A tiler that was lost after 8 s without relays cost 107 pictures | None |
| The log is written before any tiler is sought | A stream that no tiler answered for was dropped | It is recorded |
| Remuxing | A killed `publish` lost what it had read of a pipe of Matroska | It loses none of 200 pictures |
| One clock | A pool's tilers could not use arrival times, and a move waited for a keyframe | They can, and it does not |

The front now writes each recorded stream to its disk, which is 7.5 MB/s for an 8K camera. That cost was not measured on a real disk. A tiler's death adds a short take, for the half second between saved and played.

## Wrong guesses

- **A frame's claim also said how far its take was kept.** Merging the claims of a take by their maximum marked every encoded frame as kept. An old test of power cuts caught it before it was committed.
- **One earlier keyframe was not enough for a gradual refresh.** x264 counts its length in reference pictures, so with B-frames ffmpeg showed nothing for over two periods, and two moves lost 1 and 9 pictures.
  A reader now begins two keyframes earlier, or six if pictures are reordered.
- **Two tests of large backlogs padded their pictures with filler,** which the demuxer now drops. They passed without reaching the disk, and use side data instead.
- **The export was not ready for three takes of one moment.** A tiler that is killed and returns records its own rest, beside the backlog that its front has lent. In one of six random runs the export then had picture 1148 before 1145.
  Recovered frames that might be repeats did not count as part of their run, and a later take could be chosen for an earlier moment.
- **Backlogs were numbered by a counter that wrapped,** so a later one could rank before an earlier. The next number is now kept with the take that they follow.
- **Connections were joined into one stream by the text of their key,** which includes the RTMP application's name. They are joined by its salt.

## What stays

- A decoder's window still chooses which recent pieces it could be started again with. It holds references to the log's, and no copies.
- A lone ingest, or a front that tiles the stream itself, has only one disk. If that is lost while relays are away, so is what it had not saved.
- A tiler that has only paused saves its own copy beside the backlog. The export and `seconds` count those pictures once, and the disks hold them twice.

## A backlog's memory

The log first held up to 128 MiB, in segments of 16 MiB, where 32 MiB was promised. It now holds 24 MiB in segments of 4 MiB, which leaves room for the one that a reader has loaded again.
The price is that a stream which is not recorded uses scratch files once a group of pictures exceeds 24 MiB. The writer's queue of 64 MiB stays, since a shorter one would leave holes in the spool at each pause of its disk.
