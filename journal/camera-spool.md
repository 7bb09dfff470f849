# The camera's spool

## The problem

A camera kept unsaved frames in memory alone. It gave them up after 60 to 90 s, after 10 s if it was stopped while the relays' disks were full, and at once if it
crashed. A walk through a basement lost its recording. Each case had its own timer, in the camera or in the publisher.

## The rule

Every frame that saving needs goes to disk as soon as its level is decided. Memory is a cache of that. A frame is given up only when memory is full of frames that
the disk has not taken. So a slow disk, a full disk, the size limit and a missing spool are one case, and none is ever waited for.

| Choice | The other option, and why not |
|---|---|
| Write every frame at once | Writing only late frames leaves a window in which a kill loses them. Segments are not synced while saving keeps up, and are removed within seconds |
| One uploader for a take, with a window at each end of its backlog | One window that moves in order would send every live frame twice, and never catch up where the spare bandwidth is less than the recording's. Two uploaders would need two sessions in the recorder, and two writers of one manifest |
| `Levels` leaves out the middle of a backlog | The levels of an hour do not fit a message that goes four times a second. Merely dropping runs would let a recorder finish leftover units at the wrong level |
| A full spool keeps its oldest frames | Dropping those would make "spooled" mean nothing, and would need agreement between takes and processes |
| A lock on each take's folder | One lock for the spool would keep two publishers from sharing the default folder |
| At the end, leave after 60 s without progress | Waiting without end keeps a supervisor from restarting a publisher whose input has failed, so it would lose new frames to save old ones that are safe |

Only the chosen options were built.

## Which cluster a take belongs to

The default folder is shared by all of a user's clusters, and a new test cluster often has the addresses of the last. The first plan was to know a cluster by its
catalog's epoch. That was wrong: the epoch changes at a rebuild, just when a spool is needed. Tokens do not tell either, since a take is resumed with the new process's.
A take now remembers the epochs and disks that it has met, and any one of them will do.

## Input that is not in the spool yet

A stream's log first let go of input as soon as its frame was handed to the encoder, and took any remainder of under 1.5 s for no backlog. So a kill lost that much. It
also lost pieces that were waiting for the clock, a connection that had no take yet, and the voices of a gap. The tests allowed ten missing frames of 200.

Now each frame has a claim on the log, which the camera releases once the frame is spooled or on two relays. Voices are released with the frame that carries them. The
same tests allow no missing frame and no doubled one.

| Choice | The other option, and why not |
|---|---|
| Frames that the dead take had begun, and had not released, are recorded again as repeats, which an export drops if it has the first copy | No order of the spool's write and the log's makes the seam exact. Asking the take's folder would race with the thread that saves and removes it |
| A piece that must wait for the clock is logged twice, and a second clock times any that were left | A log of raw bytes could be timed again only from the stream's start, so none of it could ever be removed |
| A second thread syncs each second | On the writer's thread, a slow sync would hold pieces in memory, where a kill takes them |
| The log's thread makes and removes its folder, and only the process's exit waits for it, for 5 s | Waiting in the call's thread let a hung disk keep a connection from opening or ending |

Only the chosen options were built. Syncing is tested with a folder that notes its syncs, and not with a real power cut.

## What failed

In the simulator, a camera that was killed in an outage lost its last frame. Levels were decided at the next review, up to 20 ms after a frame came. A camera that is
cut off now decides as the frame is pushed.

## Measured

One run on real processes, on a shared machine: three relays, and a synthetic camera with 12 Mbit/s at the top level. A routing rule cut the camera off for 600 s,
and it was killed with SIGKILL and started again after 420 s.

| | |
|---|---|
| The spool at the end of the outage | 943 MiB |
| Time to empty it, on loopback | under 20 s |
| Frames verified | 13,049 in the 435 s of the first take, and 8,104 in the 270 s of the second, with no gap |
| The publisher's peak memory | 632 MiB, of which 512 are its cache of frames |
