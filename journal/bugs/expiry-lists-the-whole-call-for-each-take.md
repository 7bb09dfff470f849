# Expiry listed the whole call for each take

**Found by.** An independent test of the recording core (takes-7).

**How it showed.** Erasing 20 of a call's 3,000 takes read as much as 21 listings of all of them.

**Cause.** Each take had a request of its own, since each names how many frames the expiry knew of. A request lists its whole call.

**Fix.** One request names all of a call's expired takes, each with its count. It goes on after a take that cannot be deleted, and fails at its end. Retention no longer copies a recording's description for each of its takes.

**The same mistake elsewhere.** Each tombstone of a deleted recording had its call's records surveyed again, by each holder: 34 kB a take at 40 takes, and 296 kB at 400. A relay now surveys once for each recording.
A read that names its takes, as the API's export does, listed the call for each name. It now takes them in turn from one listing, unless it reads the archive alone.

**What is left.** Takes are erased one after another, so the API's `DELETE` of thousands takes minutes. Its first tombstone covers them all.

**Test.** `recorder/tests/recording/housekeeping/long_calls.rs`, which counts what is listed and read at 40 and 400 takes.
