# A few viewers froze in random trials

**Found by.** Random trials (seeds 16270109308, 16270109506 and 6270109589).

**How it showed.** In the first, one of 698 viewers on 400 kbit/s froze for 564 ms while a forwarding relay lost packets. In the last, a viewer of a full cluster froze for 521 ms. Both pass on 979a6056 and fail on 9562a908.

**Cause.** It has not been traced, and no fix has been tried. Whether such freezes have become more common, or only these seeds have tipped, is not known.

**Test.** Two tests in `crates/lab/src/chaos/tests.rs` name the first and the last. Both have passed since other changes shifted their trials.
