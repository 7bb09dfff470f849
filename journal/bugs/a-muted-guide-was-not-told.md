# A guide whom the owner had muted was not told

**Found by.** An independent test of who is let in (doors-7).

**How it showed.** After `POST /mute` nobody heard the guide. Its page showed no *Muted* and left the microphone on, so it was heard again at `unmute` without doing anything. Others saw its microphone on.

**Cause.** Voices, messages and the room's view each had their own test of who is muted, and the view's left guides out.

**Fix.** Messages, the view and the list share `is_muted` in `relay/src/room.rs`. The page turns the microphone off and hides its button whenever the view says `muted`.

**Test.** `a_guide_whom_the_owner_has_muted_is_told_so_and_is_listed_without_a_microphone` in `relay/tests/cluster/room.rs`.
