# A replay played sound late, and cut voices off

Found by an independent test of the player (viewer-9, viewer-10).

**How it showed.** A guide talked on while the camera was away for 8 s. In the replay all later speech came 8 s late, and the last 7 s were never heard. After a seek of 0.2 s, the sound stayed 0.2 s late.

**Cause.** What was said in the outage is carried by the frames that follow it. The player queued it without holding the picture, and stopped with the last frame. A short seek kept the soundtrack running, which corrected no error under 250 ms.

**Fix.** A frame that carries such a backlog stands while its share is heard, with silences cut to a second. A take is left only when its voices are over. Each seek stops the soundtrack, which also begins anew once it has drifted by 70 ms. Drift is judged by the most punctual frame of each second. A first version used a mean, which takes a busy page's delays for drift. With the page's thread blocked for 220 of each 300 ms, that failed the tests of joined sound in 3 of 4 runs, and this version in none.

**Tests.** `a_frame_stands_while_its_backlog_of_speech_is_heard`, `speech that has waited for a frame holds that frame until it has been heard` and `a short seek takes the sound along`.
