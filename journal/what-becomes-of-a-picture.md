# What becomes of a picture

**The problem.** Independent tests lost hundreds of pictures by plain drains, ends and crashes, while `dropped` was 0 and the exit status was 0. A stream's log was erased with its owner,
and an export compared times that two machines had worked out separately.

**What was chosen.**

- The log has what is not yet in a take. It is erased only once takes have kept it. Whatever is left is recorded as after a crash.
- A drain and `publish` look at the spool itself before they exit, and not only at their own calls. `publish` also fails if its decoder has lost pictures.
- A stream that may move is timed by its bytes alone, so that its front and all its tilers agree.
- Takes are joined by the times of their pictures. The times of frames had seemed to be the same thing. But with a camera's clock 1.2% fast, a frame soon lies over half an interval
  behind its picture, and an export dropped one picture at each move.

**The account.** At first losses were still counted where they happened: by the decoder, by the registry, and by an estimate from `behind_s`. A stage that dropped pictures and did not know it counted nothing,
which is how [an ended call lost its last second](bugs/an-ended-call-lost-its-last-second.md). Now each stream has one account (`input/account.rs`, `push/books.rs`).

- A picture is entered when it is read, by the time at which it is shown. It waits until it is published, thinned, found incomplete or lost. One that frames have passed by 5 s is lost, whoever dropped it.
- The account closes when the stream's last owner is dropped, for any reason. What still waits is then left to the log, or is lost if there is no sound log. That replaces each caller's own decision to keep the log.
- `dropped`, its `problem`, the drain's verdict on pictures and the exit status of `publish` take their numbers from it, also for a backlog that is recorded after a crash.
- Plain counts were the first idea. They do not work, since two decoders overlap when viewers jump and when sound comes late, and each thins the overlap for itself.
- The account ends at the frame. From there on the uploader has a set of frames that are saved, spooled or given up by name, which outlasts the process in the spool, as a counter would not.
- Every test in `tests/inputs` that plays a pushed stream asserts that the sum holds, that nothing waits, and that `published` agrees with the pictures which it saw.

An input that ffmpeg opens itself has no account, since only ffmpeg sees its packets. Nor has sound one.

**What is still open.** No fix was tried for any of these.

- A crash loses what was read of a device, or of a pipe in another container. Logging the bytes is not enough, since ffmpeg cannot begin in the middle of every container. The packets would have to be copied out of it.
- An export can click at a move. A tone did so in one of three cases, at the frame where the sound changes from one tiler's take to the other's. A cross-fade there is the next thing to try.
- A call whose colours change in mid-take keeps the cores that it had at its start.
