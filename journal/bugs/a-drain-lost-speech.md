# Draining a tiler lost speech

**Found by.** An independent test of the clients and connectors (clients-16).

**How it showed.** Each move between tilers left half a second of talk out of the export.

**Cause.** The old tiler takes no voices after its last frame, and the new one hears none until it has begun its take. A home also sent voices to whichever camera it had heard last, even one that was only saving an earlier take.

**Fix.** A home sends voices to the camera of the live take. It keeps up to 3 s of them that frames may not have carried, and gives those to the next take if both are recorded. An export leaves out a packet that the take before has too. Having the old tiler listen on would have held up the move, and not helped when it dies.

The speech is whole, but can have a silence at the move: 85 ms in the one run of the report's case.

**Test.** `what_is_said_between_two_takes_reaches_the_second_if_both_are_recorded`, `speech_that_two_takes_have_both_recorded_is_exported_once`.
