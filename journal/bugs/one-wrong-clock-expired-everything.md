# One wrong clock expired everything

**Found by.** Independent tests of the recording core and the API (saved-3, saved-20, api-24).

**How it showed.** A machine that was 40 days ahead erased a take that was seconds old.

**Cause.** The second latest of the relays' clocks was used, but the only one if just one relay had answered.

**Fix.** An expiry asks members until two machines have given their date, or two relays if all share a machine. Without that it erases nothing, and fails.

**Test.** `one_clock_expires_nothing_and_neither_do_two_of_one_machine`.
