# Tilers without a decoder swallowed a backlog

**Found by.** An independent test of the fixes to spools (spools-6).

**How it showed.** Two roomy tilers could not start ffmpeg. A lost tiler's backlog went to them, and stayed in their spools, although the front and two other tilers were well. With one such tiler all was saved, but its copy kept the recording from ending.

**Cause.** A front took two failures for the stream's fault, and dropped its own copy. Tilers can share a fault, such as a broken package.

**Fix.** A front lets go of such a backlog only after a peer and then it itself have failed, and keeps it in its own spool. After any other failure the tiler removes its copy. The first version kept every copy of the front's own, and a probe that timed out under load then kept a recording from ending although the next try had saved it.

**Test.** `a_backlog_passes_tilers_that_cannot_start_a_decoder_and_they_keep_none_of_it`.
