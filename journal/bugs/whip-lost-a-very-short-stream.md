# WHIP lost a stream that ended while its first packets waited

**Found by.** an independent test of the changes to the input (spools-1). It was a regression, and in no release.

**How it showed.** ffmpeg sends its first half second at once, so a clip of 0.4 s was not recorded.

**Cause.** A goodbye overtook the packets that [wait to be put in order](whip-lost-its-first-pictures.md).

**Fix.** The sender's goodbye waits behind them, and our own ends the wait first.

**Test.** `a_stream_that_ends_while_its_first_packets_wait_is_whole`.
