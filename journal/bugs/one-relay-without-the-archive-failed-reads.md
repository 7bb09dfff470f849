# One relay that could not reach the archive failed reads

**Found by.** An independent test of the recording core (saved-2).

**How it showed.** Ten of ten fetches failed with "the archive did not answer", although two other relays reached it.

**Cause.** The first relay's answer was final, even if it was an error.

**Fix.** A reader asks up to three relays, and reads through none that has failed.

**Test.** `a_read_goes_on_to_a_relay_that_reaches_the_archive`.

**Cost.** While the archive is down for all, a read takes up to three times as long to fail.
