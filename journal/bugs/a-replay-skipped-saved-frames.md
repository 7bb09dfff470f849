# A replay skipped saved frames

Found by an independent test of the player (viewer-2, viewer-15).

**How it showed.** On a link of twice the base, a replay left out up to 26 of 210 saved frames, and said nothing. The last frame of a take that another follows was drawn in 2 of 20 plays.

**Cause.** A replay was played as a live call is. Its clock showed the newest frame that was due, and its feed sent no frame that would be late. The next take began as soon as the last frame had been handed over, and discarded it.

**Fix.** The clock shows only the next frame, and waits for it. The feed first sends the base and the sound of frames that are late. A take's last frame stands for at least 200 ms. So a late frame now delays the rest.

**Tests.** `a_late_frame_is_waited_for_and_no_frame_is_shown_early` and `the_last_frame_of_a_take_stands_before_the_next_take`.

The first replaces `a_late_frame_gives_way_to_the_next_and_no_frame_is_shown_early`, which demanded the bug: that frame 11 is shown at 41 ms if frame 10 has not come.
A second reader, who had not written the change, found the new test as strict. It has that very case, with the opposite answer. It still refuses a frame that has come 1 ms before its time.
It also fixes the time that is given to a punctual frame and to a late one.
