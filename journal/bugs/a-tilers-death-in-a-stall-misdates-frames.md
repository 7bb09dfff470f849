# A tiler's death in a stall misdates what the camera held back

**Found by.** An independent test of the connectors and cameras (lens-9). It is open.

**How it showed.** A note on what was filmed at 10 s had the time of 34 s.

**Cause.** By reading, the next take is dated by the loss of the tiler, although its first picture follows straight on from the last take's.

**Fix.** None has been built. Two were weighed by reading. The take could have an earlier number, but its number also ranks it, so it would lose to takes that it outranks today. Or the front could give the next tiler the date of its first picture beside the number. `Offer.waited_ms` can only make a date later, so that needs a change of the message.

**Test.** `tests/known_issues/known_issue_a_tilers_death_in_a_stall_misdates_frames.py`, which is expected to fail.
