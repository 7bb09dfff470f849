# A recording of over about 4,200 takes could not be played

**Found by.** An independent test of the recording core (takes-6).

**How it showed.** The relay hung up on each viewer without a word.

**Cause.** The outline was one message of about 250 bytes a take, and a message may have 1 MiB. It was sent whole at each change. Every 2 s the shard also compared each take with each other, for each viewer.

**Fix.** A viewer that says so gets a long outline in parts of about 64 kB, with about 40 bytes a take, and a change from the first take that differs. It asks for each part, since a WebSocket holds only 1 MiB unsent. Any other viewer is told why it is refused. Takes are found by an index, and viewers share one time line for as long as lookups find no change.

Ending a recording at so many takes would have changed what is listed and deleted as one. A shorter form alone would have reached 25,000 takes of the 65,536 that a call may have.

**What is left.** A relay still reads all of a call's records every 2 s for each recording that it plays. It lists the whole call for each stretch that only other relays have.

**Test.** `relay/tests/cluster/long_recordings.rs`, at 6,500 and 65,000 takes.
