# A paused relay had listeners hear speech again

**Found by.** An independent test of voices, tours and WebSockets (clients-10).

**How it showed.** A relay woke from a pause of 8 s, and a listener heard up to 1 s of talk from before that pause a second time.

**Cause.** The relay passed on what its sockets had held, and a viewer remembered only the last 256 packets of all speakers.

**Fix.** Viewers and cameras remember 256 runs of consecutive indexes, each of up to 4,096 packets. That is over a minute of every speaker, in the same memory. The numbers of signals are not kept so, since they begin anywhere after a reload and could climb into an old run.

**Cost.** A client whose indexes begin anew under one name is not heard while it repeats those that are remembered. A recording already dropped them, and the protocol's page now says that indexes must rise.

**Test.** `a_voice_filter_knows_a_copy_after_a_minute_of_four_voices_and_nothing_else`.
