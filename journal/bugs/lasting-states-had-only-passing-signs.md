# Lasting states had only passing signs

**Found by.** an independent test of the pages in Chromium (pages-10, pages-14, pages-16 and smaller ones).

**How it showed.** After a reload a muted viewer's microphone was just gone. *Go back* turned a microphone off without a word. A knock could be out of the guide's sight. A pointer stayed armed through a mute, and keys could not place it. A hand stayed up after its answer. The guide read "0 watching" above those who waited.

**Cause.** A change was told by a toast of three seconds, and buttons kept their state when the reason for it had gone.

**Fix.** The header, whose marks never fade, also has *Muted*, *Mic off* and the number who knock. The pointer and the hand follow the room's state. Enter places the pointer, and Escape cancels it.

**Test.** `guiding.test.ts`, and "a microphone that going back has turned off is marked until it is on again".
