# A rise of the rate cost an export a picture

**Found by.** An independent test of the clients (clients-33).

**How it showed.** A camera went from 15 to 30 frames/s. Through a pool, the export lacked the first fast picture and its sound. Without one, it was up to 67 ms too long, with a silence.

**Cause.** The rise shows only at the second fast picture, so the first gets a slow frame, which overlaps the next take. The export took that for two tilers' overlap, or else played all of it.

**Fix.** The export ends that frame where the faster take begins. This mends recordings that exist already, and holds no live picture back.

**Test.** `a_rise_of_the_rate_costs_an_export_no_picture_and_adds_no_time`.
