# A drain lost early or late sound

An independent test of the camera's side found it (camera-3). The export had up to two seconds of silence.

**Cause.** A cut's preface had no early sound, and its postscript ended after 64 packets.

**Fix.** Both follow sound for 4.5 s.

**Test.** `each_side_of_a_cut_gets_the_sound_of_its_pictures_however_early_or_late_that_is_sent`
