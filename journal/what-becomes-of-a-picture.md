# What becomes of a picture

**The problem.** Independent tests lost hundreds of pictures by plain drains, ends and crashes, while `dropped` was 0 and the exit status was 0. A stream's log was erased with its owner,
and an export compared times that two machines had worked out separately.

**What was chosen.**

- The log is the account of what is not yet in a take. It is erased only once takes have kept it, but for the last 1.5 s of a call that was stopped. Whatever is left is recorded as after a crash.
- A drain and `publish` look at the spool itself before they exit, and not only at their own calls. `publish` also fails if its decoder has lost pictures.
- A stream that may move is timed by its bytes alone, so that its front and all its tilers agree.
- Takes are joined by the times of their pictures. The times of frames had seemed to be the same thing. But with a camera's clock 1.2% fast, a frame soon lies over half an interval
  behind its picture, and an export dropped one picture at each move.

**What was not built.** One counter for each stream, in which received pictures equal those that are saved, waiting, thinned and lost, was the plan. Losses are still counted where they happen:
by the decoder, the registry and the uploader. Tests compare exports with what was sent, picture by picture, and no sum is checked while a call runs.
