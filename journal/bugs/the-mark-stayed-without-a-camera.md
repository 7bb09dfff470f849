# The mark said Recording while nothing recorded voices

**Found by.** An independent test of known bugs (known-17).

**How it showed.** The ingest was killed, and none of the guide's next 200 packets was recorded. The mark stayed up.

**Cause.** The mark followed the last take's settings. Only a publisher or an ingest puts voices into frames.

**Fix.** A home that has not heard the camera for 3 s sends it no more voices, and says so in the room's state. The mark is down while both homes say that and no picture comes. *Go back* stays. The absence of pictures alone would not do, since an ingest without its camera records voices. Nor could homes go on sending, since a paused publisher would then record what was said while the mark was down.

The voices are still not recorded. Handing them to the next take was [tried, and caused three faults](a-drain-lost-speech.md): a recording has no place for a gap, and homes do not know of deletions. The mark stays up for the first 3 s, and for longer if a home has died too.

**Test.** `the_mark_is_down_while_no_camera_is_there_to_record_voices`, `known_issue_what_is_said_in_a_long_gap_between_two_takes_is_not_recorded`.

**Cost.** A publisher that is paused records only the first 3 s of what is said meanwhile. It used to record all that its socket held.
