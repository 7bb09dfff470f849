# A relay that was listed late never caught up

Reports: none; found by a tester of the fixes to reads.

**How it showed.** A relay's line was added to the static list 10 s after its start, as is usual by hand. It stayed behind for good, and with one other relay paused, reads of whole calls failed aloud. 0.1.0 read them.

**Cause.** A new relay asks once on each connection to be told of every take. One that is not listed cannot be dialled, and its request was forgotten after 4 s.
The [bound on made-up relays](made-up-relays-swamped-the-recorders.md) could make that at once.

**Fix.** When a relay is listed, a request on its open connection is taken up again.

**Test.** `a_relay_that_is_listed_long_after_its_start_catches_up`.
