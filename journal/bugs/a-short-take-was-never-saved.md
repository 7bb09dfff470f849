# A short take was never saved

Reports: none; found by a tester of the clients.

**How it showed.** `publish --record` of half a second with sound, on two healthy relays, ended with "5 frames were not saved".
So did a take of one frame. Commit caaae12 had saved them.

**Cause.** A new trunk tests its guess of the uplink with the base and the sound, and sends nothing else meanwhile. There were two faults:

- Only the arrival of more of the base ended that test. If no frame followed, the tiles were never sent, live or as backlog.
- The test was paced at twice the base's rate, which left the sound out. At 768 pixels around, the first frame's 1,000 bytes held the next back
  for over half a second. The camera, which had sent nothing, took its home for silent and dialled it anew: a new trunk, and a new test after the last frame.

**Fix.** After 250 ms without a frame, a trunk that has nothing in flight ends its test on what it has seen. One that has yet to learn its RTT,
without which nothing is sent again, sends an empty packet. The test's rate has 80 kbit/s more if the take has sound.

**Cost.** Under 4 frames/s a guess is tested on one frame. A wrong one is then corrected by the usual estimate.

**Tests.** `a_take_of_a_few_frames_is_saved`.
