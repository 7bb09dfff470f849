# A lost tiler took the talk of a camera's stall with it

**Found by.** An independent test of voices, tours and WebSockets (clients-4).

**How it showed.** A tiler was lost with its spool 11 s into a stall. 8.6 s of talk under the mark *Recording* were missing, and the recording was `whole`.

**Cause.** Voices that waited for a frame were only in the tiler's own log. The homes keep 2.25 s.

**Fix.** A tiler tells its front of each voice, and [the front keeps it](../talk-at-the-front.md) until it is saved. The next tiler is given the rest. If none follows, the front records it from its own spool. Talk after a camera's connection has closed is still only at the tiler, and the export names that as lost.

**Cost.** About 150 kbit/s for each voice on the link from a tiler to its front, by calculation.

**Test.** `the_next_tiler_records_in_its_place_the_talk_that_a_lost_one_had_not_saved`, `without_a_next_tiler_its_front_records_that_talk` and `a_deletion_takes_that_talk_too`.
