# An export ended with its last picture twice

**How it showed.** A pool's export had 481 frames for 480 pictures, with no fault. It looked like a matter of tilers.

**Cause.** The pool had no part in it. AAC fills its last packet, so sound outlasts the pictures. Only frames carry sound, so a live take gets a still for it.
Seven of eight clips ended so, with 0.3 to 17 ms of sound beyond their last pictures.

| Option | Outcome |
|---|---|
| Drop up to 50 ms of sound, as for a file | Not built. A live stream may end anywhere, and then that sound is real |
| Drop it if it is much quieter than the last frame's | Not built. It guesses, and a real end of sound would still double the picture |
| **Keep the still in the take, mark it, and leave it out at the end of an export** | Chosen. An MP4's sound may be longer than its pictures, so nothing is lost |

The take still counts that frame. Recordings of earlier releases have no mark, and are exported as before.

**Test.** `an_export_shows_its_last_picture_once_although_the_last_packet_of_sound_is_padded`.
