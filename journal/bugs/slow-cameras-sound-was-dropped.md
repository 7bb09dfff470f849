# A page dropped part of a slow camera's sound

Reports: none; caused by the fix of player-5.

**How it showed.** At one frame a second, two units that came together lost 69 of their 100 packets.

**Cause.** At most 30 packets could wait for the decoder, and a unit holds a whole frame's worth.

**Fix.** The limit is that and two units more.

**Test.** "the sound of a slow camera, which comes a second or more at a time, is decoded whole" in `web/test/opus.test.ts`.
