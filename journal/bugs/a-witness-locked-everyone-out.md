# A lock from beyond a partition put out everyone who was in the call

**Found by.** A test that was written for [the owner's pending lock](the-owners-pending-lock-kept-who-came-later.md).

**How it showed.** The owner locked a call at a relay that had no part in it, and that was cut off from the homes for five seconds. When the partition ended, the viewers who had been in all along were put out, and had to knock.

**Cause.** The owner's relay told the witnesses on its side. A relay that knows of no camera names a lock's seats after 3 s if nobody else has, so that a call without one can be locked. The witnesses had no seats and sought no relay, so they missed none, and named nobody.

**Fix.** Without a camera, a relay names another's lock only if it has seats or looks for the call itself. The owner's relay also tells the homes how long ago it locked the call, and no longer at what time, since it lacks the call's clock.

**Test.** `the_owners_lock_at_a_relay_with_no_part_in_the_call_names_those_who_were_in` in `relay/tests/cluster/locks.rs`.
