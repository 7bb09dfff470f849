# Speech that a WebSocket had held up was dropped from the export

**Found by.** An independent test of voices, tours and WebSockets (clients-3).

**How it showed.** After stalls of 1.5, 3 and 6 s a listener had every packet, and the MP4 lacked 10.6 s of talk. No note said so.

**Cause.** A speaker sends by two links. After a stall the present came by one before the other had delivered what it had held up. The export took each packet with a lower index than the last for one that it had concealed already.

**Fix.** The export holds half a minute of each speaker's packets, and puts them in the order of their indexes. It drops none for being late. Listeners and replays still play such speech in the order of its arrival.

**Test.** `speech_that_the_present_has_overtaken_lies_where_it_was_spoken`.
