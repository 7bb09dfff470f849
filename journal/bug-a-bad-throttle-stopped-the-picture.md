# A bad value for `throttle` stopped the picture

Reports: none; found by a tester of the clients.

**How it showed.** After `throttle(null)` or `throttle(5, NaN)` the picture stopped, and the console said nothing.

**Cause.** Its arguments were not checked, as those of other methods are.

**Fix.** What is no finite number is named in the console, and ignored.

**Tests.** `bad values from the page are named in the console, and the viewer goes on`.
