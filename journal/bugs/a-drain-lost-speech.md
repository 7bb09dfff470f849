# Draining a tiler lost speech

**Found by.** An independent test of the clients and connectors (clients-16).

**How it showed.** Each move between tilers left half a second of talk out of the export.

**Cause.** The old tiler takes no voices after its last frame, and the new one hears none until it has begun its take. A home also sent voices to whichever camera it had heard last, even one that was only saving an earlier take.

**Fix.** A home sends voices to the camera of the live take. It keeps those that came after the last frame, or just before it, and gives them to a recorded take that begins within 2 s of that frame. An export leaves out a packet that the take before has too. Having the old tiler listen on would have held up the move, and not helped when it dies.

The first fix gave any next take the last 3 s, and a test of it found three faults. Talk from before a deletion entered the next recording (fixes-14). After an ingest's restart, unbroken talk stayed 2 s late, since the recording had no place for the gap (fixes-16). A replay repeated a second of talk (fixes-17). So only a short gap counts now. A deletion or a restart within such a gap still has those effects, and a replay can repeat a quarter of a second at a move.

The speech is whole, but can have a silence at the move: 85 ms in the one run of the report's case.

**Test.** `what_is_said_in_a_short_gap_between_two_recorded_takes_reaches_the_second`, `speech_that_two_takes_have_both_recorded_is_exported_once`.
