# The player was sent uncompressed, 500 kB at every visit

**Found by.** An independent test of an integration by the guides (site-8).

**How it showed.** A relay sent 494 kB at each visit, where the guide says under 200.

**Cause.** Its files had no encoding and no validator.

**Fix.** A relay compresses each file when it is first asked for, and gives it a tag of its contents. A first visit takes about 200 kB, and a later one two answers of 304. Compressing at the build was rejected, since `--web` loads a folder too.

**Test.** `a relay sends the player compressed, and not again at the next visit`.
