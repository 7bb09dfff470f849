# A forward step of every clock split calls and stays

**Found by.** An independent test of the clients (clients-8).

**How it showed.** Under `serve`, a step of 100 s gave `camera.lost` and two stays. A step of an hour gave two calls, and two bills.

**Cause.** A break lasted as long as all wall clocks agreed that it had, and relays on one machine always agree. Reports from a break were also placed no earlier than the end of its settling, 6 s late.

**Fix.** A report says how far its process has its wall clock ahead of its monotonic one, and a change of that is no time. Reports are placed from the start of the break.

**Test.** `a_step_of_every_clock_at_once_splits_no_call_and_no_stay`.
