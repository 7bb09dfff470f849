# Repeated packets garbled a recording

An independent test of the camera's side found it (known-53). No picture could be read.

**Cause.** Duplicates of MPEG-TS were passed on.

**Fix.** They are dropped.

**Test.** `a_transport_packet_that_is_sent_twice_counts_once`
