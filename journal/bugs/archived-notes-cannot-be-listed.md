# The player and the report never get a call's notes

**Found by.** an independent test of notes and messages (notes-10).

**How it showed.** The player and the report never get a call's notes.

**What it takes.** Over a hundred are in a far bucket, and the relay has just started.

**Cause.** Takes were read one after another, each with several requests to the archive. What had been read was forgotten when the client gave up.

**Fix.** A read of one frame of each take asks for 24 takes ahead, and only for the notes that are lacking. It fills the cache although its client has gone, and others who ask for that call's notes wait for it. The 120 notes took 8.8 s on a busy machine, where three tries of 20 s had listed none.

A relay's first listing of a call still lists its notebook in the archive, and so does the read. For 2,000 notes at 60 ms that is calculated to take longer than the player's first try, so they come at a later one.

**Test.** `one_frame_of_many_takes_is_read_in_a_few_round_trips_also_if_a_holder_dies`.
