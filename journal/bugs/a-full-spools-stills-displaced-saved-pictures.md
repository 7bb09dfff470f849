# Stills from a full spool displaced pictures that were saved

**Found by.** One overloaded run of a test of the pool (feed-7), and then by reading.

**How it showed.** An export lacked pictures 390 to 479 and 510 to 539, named no gap, and succeeded. The cluster had probably saved them all. That run's logs were not kept.

**Cause.** A tiler's spool was full now and then, so its log lacked whole segments. After its crash it recorded that log as one take, with stills where pictures were missing. The front had the same pictures recorded by others, in short parts. An export shows each moment by the run that goes on for longest, and that was the one with the stills. At a lone ingest the same stills hid a true loss.

**Fix.** Pieces are numbered, so a backlog is divided where numbers are missing. Readers then see a hole, and an export names it or fills it from another take. A tiler has only eight numbers for its own takes, so only the five longest holes divide it. Any others still become stills, and are named as missing pictures.

**Cost.** A log that is left is read once more before it is recorded.

**Test.** `what_a_crashed_tilers_full_spool_lacks_is_named_and_displaces_no_other_tilers_pictures` and `holes_that_are_too_many_for_a_take_each_are_named_too`.
