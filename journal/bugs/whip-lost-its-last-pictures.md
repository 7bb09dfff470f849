# WHIP lost the pictures behind a lost packet at its end

**Found by.** an independent test of WHIP (whip-4).

**How it showed.** One packet of picture 141 of 150 was lost for good. The export lacked the last nine, and `dropped` was 0.

**Cause.** str0m holds whole pictures behind a gap until it gives up the repair. The session ended before that.

**Fix.** At a goodbye from either end, the session turns repairs off and shows str0m a time at which all waits are over. The pictures then come out with the mark of their loss, as in mid-stream. A picture that lacks a packet and has no whole successor still goes uncounted, since a count reaches the log only with a picture.

**Test.** `pictures_that_wait_behind_a_lost_packet_are_given_and_the_loss_is_marked_when_a_stream_ends`.
