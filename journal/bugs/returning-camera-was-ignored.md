# A viewer that had followed a lower take froze when the first camera came back

Reports: none; found while trying the fix of player-10 with two live cameras.

**How it showed.** One camera was cut off, all relays restarted, and a second with a lower take's number took the call. When the first came back and took
it over again, the viewer had no picture for 3 s. Nothing kept it from showing again frames of that take that it had shown before.

**Cause.** A take that had been left was believed only after 3 s, in case one relay merely remembered it. Its units were meanwhile kept as early ones,
and too many of those end a connection.

**Fix.** The viewer remembers the last frame shown of the eight takes that it last left. It goes back to a higher one as soon as its relays agree and one
has sent a newer frame, keeps none of its units until then, and never shows an older frame of it (`viewer/takes.rs`).

**Test.** In `crates/relay/tests/cluster/`: `a_viewer_that_left_a_take_for_a_lower_one_follows_it_again_when_its_camera_is_back` and
`a_take_that_is_followed_again_shows_only_frames_after_those_that_were_shown`.
