# A visit's page blamed 50 single links for a freeze of everyone

**Found by** an independent test of what a back end relies on (bills-11).

**How it showed.** All of 300 viewers froze once, and the page had 50 findings of `viewer_link`.

**Cause.** A viewer without a row counted as troubled only for the 5 s of the reading in which it froze.

**Fix.** The open minute remembers who has had trouble without a row, and counts all of that viewer's time in it once. Weighing each such reading as a minute would take a few who freeze often for the audience.

**Test.** `a_freeze_of_most_viewers_is_blamed_on_no_single_link_however_many_they_are`, in `crates/control/src/visit/tests.rs`.
