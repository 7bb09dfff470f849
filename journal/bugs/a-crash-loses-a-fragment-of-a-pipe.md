# A crash lost a whole fragment of a pipe

**Found by.** An independent test of suspected losses and wrong answers (leads-9). The fragment is mended, and its last picture is open.

**How it showed.** Of 450 pictures that had been read 6 s before a kill, 149 were lost.

**What it takes.** `publish --record` reads a pipe that is neither FLV nor MPEG-TS.

**Cause.** Such a pipe is logged once ffmpeg has put it in MPEG-TS. A fragment of MP4 has all its pictures and then their sound, and ffmpeg held the pictures in order to sort the two.

**Fix.** ffmpeg sorts nothing. The pieces are [sorted](../../crates/media/src/input/push/sorter.rs) on their way to the clock, and the log has those that wait in [a file of their own](../../crates/media/src/input/stream_log/held.rs). The same case now loses 1 picture of 450.

**Cost.** What waits is written to the spool once more. That concerns only MP4 and Ogg.

**What is left.** ffmpeg's muxer keeps its newest packet until another comes, whatever its limit on interleaving. A pipe that is encoded again also loses the few pictures in its decoder.
Only the pipe's own bytes have those, and to resume in the middle of them takes a parser for each container. Leaving the tracks unsorted was no cure, since a stream's first sound is awaited for only a second.

**Test.** `a_crash_keeps_the_pictures_of_a_fragment_whose_sound_has_yet_to_come`. `known_issue_a_crash_loses_a_fragment_of_a_pipe` shows the last picture, and is expected to fail.
