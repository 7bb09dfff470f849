# Jumping over a backlog without a standstill

**Problem.** Viewers who jumped over a backlog saw a still picture for 0.6 to 4 s, and for up to 8 s at 8K (K75). The thread that plays the stream also opened the second decoder, and skipped the time that this had taken.

| Option | Verdict |
|---|---|
| Keep a second decoder warm | Not built. It costs every call a quarter more cores, for something rare |
| **Open it on another thread, and play the backlog meanwhile** | Chosen. The old input only learns where it ends once the new one is ready |
| The same for a camera that has connected anew | Not built. See below |

The old input plays up to three times as fast meanwhile, so it may come near the new one's start, or meet a change of its stream. The new decoder is then dropped, since the old one may already have made frames that would be its own. The two share the call's cores, so the opening takes longer. How much longer was not measured.

A camera may also fall silent during the opening. The new take then had no frame, and its publisher saved nothing of earlier takes for as long as that lasted, which `a_recorded_camera_stays_connected_for_as_long_as_it_has_no_tiler` showed in five runs of five that jumped. So a decoder without a frame is dropped too. [Why such a take held up the others](bugs/a-take-without-frames-held-up-earlier-ones.md) was traced later.

`frames_go_on_while_the_decoder_of_a_jump_opens` holds the opening at a gate.

## What is left

A newer connection is still opened by the playing thread, which `known_issue_the_picture_stands_while_the_decoder_of_a_jump_opens` shows. A decoder of the same stream can always be dropped, but a connection cannot. While it opened elsewhere it would be neither waiting nor playing, and ends, drains and [refusals of the old take](bugs/a-stream-that-returned-cut-its-camera-off.md) all go by those two states.
