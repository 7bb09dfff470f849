# The mark said Recording while nothing recorded voices

**Found by.** An independent test of known bugs (known-17).

**How it showed.** The ingest was killed, and none of the guide's next 200 packets was recorded. The mark stayed up.

**Cause.** The mark followed the last take's settings. Only a publisher or an ingest puts voices into frames.

**Tried, and undone.** In d839133a, a home that had not heard the camera for 3 s sent it no more voices, and the mark went down while both homes said so. The absence of pictures alone would not do, since an ingest without its camera records voices. Nor could homes go on sending, since a paused publisher would then record what was said while the mark was down.

An independent test of that fix (fixes-73) showed that a real ingest counts as unheard too while it waits for its camera. So any stall of over 3 s lost the talk, which is worse than the fault. The test in virtual time had not shown that. A camera would need a sign of life that it sends without pictures.

Handing the voices to the next take was [tried, and caused three faults](a-drain-lost-speech.md): a recording has no place for a gap, and homes do not know of deletions.

**Test.** `known_issue_the_mark_stays_while_no_camera_is_there_to_record_voices`, `known_issue_what_is_said_in_a_long_gap_between_two_takes_is_not_recorded`.

**Since then** this has been [settled](../voices-without-a-camera.md), and its tests are in `relay/tests/cluster/recorded_talk.rs`.
