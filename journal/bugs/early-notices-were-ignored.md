# Notices that an ordinary script set were ignored

**Found by.** an independent test that followed the guides as a new user (user-8).

**How it showed.** The player kept its own words, also when they were set again later. A bad `transport` was ignored in silence too.

**Cause.** Such a script runs before the module, so it made a plain property that hid the setter.

**Fix.** The constructor takes that property over. A bad `transport` is named in the console.

**Test.** "notices that an ordinary script has set are shown, and a bad transport is named".
