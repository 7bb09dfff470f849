# A bad value for `throttle` stopped the picture

Reports: none; found by a tester of the clients.

**How it showed.** After `throttle(null)` or `throttle(5, NaN)` the picture stopped, and the console said nothing.

**Cause.** Its arguments were not checked, as those of other methods are.

**Fix.** What is no finite number is named in the console, and ignored. So is a rate under 0.01 Mbit/s: a second tester found that `throttle(0)` held a packet for ever, and all behind it.

**Tests.** `bad values from the page are named in the console, and the viewer goes on`.
