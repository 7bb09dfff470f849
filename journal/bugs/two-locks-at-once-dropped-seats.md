# Two locks at once dropped the seats of those who were away

Found by an independent test of the core (core-8).

**How it showed.** A viewer whom a lock had named had to knock after two more were given together.

**Cause.** A lock inherited only from the one before it, which had yet to name its seats.

**Fix.** It inherits from the last that has named any, and that one is kept however many follow it.

**Test.** `locks_that_are_given_at_once_keep_the_seat_of_one_who_is_away`, in `crates/relay/tests/cluster/orders.rs`.
