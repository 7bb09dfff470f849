# Voices piled up in an export after an ingest's pause

**How it showed.** `make audit-browsers STORY=ingests`, seed 1: after an ingest was paused for 6.6 s, the MP4 had no voices for 6.9 s, and then one second at nearly three times the usual power.

**Cause.** The recording had every packet: by their indexes, both voices ran on without a gap from the paused ingest's take into its successor's. But five seconds of them had waited in the
ingest's socket, and all bore the time at which it woke. The export placed a voice anew whenever its packets arrived 0.3 s from where its own clock put them. So it left the pause silent, and then
laid 17 pieces of 0.3 s on top of each other. Any burst did the same, such as one from a page that had stalled.

**Fix.** `media/src/voices/mixer.rs` places packets by the speaker's clock, and never before the end of the last. Late packets are watched for 2 s. If they come faster than they were spoken, or one that is
in time follows, they were held up and keep their place. Otherwise the speaker's clock has fallen behind, and is set anew. Recordings made earlier are cured too.
Stamping packets in the kernel would have covered only the pause, and no old recording.

**What stays.** Relays keep no voices. When an ingest was killed, 219 packets (4.4 s) of each voice reached no ingest, as did that much of the picture. The export now says so where it leaves such a gap out.

**Tests.** `voices_that_waited_for_a_paused_camera_lie_where_they_were_spoken`, and the four after it in `media/src/voices/tests.rs`.
