# A crash loses what ffmpeg still holds: a few pictures, or a whole fragment of MP4

**Found by.** an independent test of suspected losses and wrong answers (leads-9). It is open.

**How it showed.** A crash loses what ffmpeg still holds: a few pictures, or a whole fragment of MP4.

**What it takes.** `publish --record` reads a pipe that is neither FLV nor MPEG-TS.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** `known_issue_a_crash_loses_a_fragment_of_a_pipe`, which is expected to fail.
