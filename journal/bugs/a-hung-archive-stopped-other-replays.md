# A hung archive stopped replays that did not need it

Found by an independent test of the player (viewer-12).

**How it showed.** One viewer sought four times in an archived recording while the archive hung. Another, whose frames were on its relay's disk, stood for 107 s. The first was told why only after 159 s.

**Cause.** A shard had eight reads under way for all its replays, wherever they waited.

**Fix.** A read gives that place up once it is done with the relay's own disk. Reads of the archive and of other relays have a limit of their own. Frames that have not come after 5 s are called out of reach. The second viewer now never stands.

**Tests.** `reads_that_hang_beyond_the_disk_keep_no_other_waiting_and_are_called_out_of_reach`.
