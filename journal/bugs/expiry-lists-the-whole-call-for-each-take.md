# Expiry listed the whole call for each take

**Found by.** An independent test of the recording core (takes-7).

**How it showed.** Erasing 20 of a call's 3,000 takes read as much as 21 listings of all of them.

**Cause.** Each take had a request of its own, since each names how many frames the expiry knew of. A request lists its whole call.

**Fix.** One request names all of a call's expired takes, each with its count. It goes on after a take that cannot be deleted, and fails at its end. Retention no longer copies a recording's description for each of its takes.

**What is left.** Takes are erased one after another, so the API's `DELETE` of thousands takes minutes. Its first tombstone covers them all.

**Test.** `recorder/tests/recording/housekeeping/long_calls.rs`, which counts what is listed and read at 40 and 400 takes.
