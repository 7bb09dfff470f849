# Two tabs doubled a viewer's minutes

**Found by** an independent check of whole clusters (record-4).

**How it showed.** A viewer with two tabs had a stay of 40 s, and a minute in which she had watched 79 s.

**Cause.** A minute added up the time of every session, where a stay joins their spans.

**Fix.** The account says how much time each reading adds to the bill, and the minute takes that.

**Test.** `minutes_add_up_to_the_bill_however_many_tabs_a_viewer_has`, in `crates/control/src/visit/tests.rs`.
