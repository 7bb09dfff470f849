# On twice the base a first picture was shown with nothing behind it

Reports: none; seed 2 of `far_viewers_on_twice_the_base_come_through_pauses_of_their_edge`, after a change of timing.

**Cause.** With a delay of 950 ms, a frame of the chain that came nearly a second late counted as on time. The viewer began with an empty buffer, and the next pause of its edge froze it.

**Fix.** Where the delay is that long, the first picture waits until half of it is in hand, for at most as long as it waited before.

**Cost.** Such a viewer's first picture can come a few hundred milliseconds later.

**Test.** `on_twice_the_base_the_first_picture_waits_until_there_are_frames_behind_it` in `crates/client/src/playout/tests.rs`.
