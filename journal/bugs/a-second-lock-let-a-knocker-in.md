# A second lock let in someone whom the first had put out

**Found by.** An independent test of who is let in (doors-8).

**How it showed.** A guide locked a call beyond a partition, and Eve came in meanwhile. When the partition ended she was put out, and knocked. The owner then locked the call too, and she was in, although nobody had admitted her.

**Cause.** A seat stays *held* for half a minute after its connection closes, so that a lock names whoever is reloading. That is also so after a lock has put it out, and every lock named all seats that were held.

**Fix.** A lock that replaces a lock names only the seats that passed that one (`Decisions::seats_to_name`). The ledger was left alone: releasing the seat there would depend on the order in which a home hears of two locks and their seats.

**Test.** `a_second_lock_does_not_let_in_whom_the_first_has_put_out` in `relay/tests/cluster/locks.rs`.
