# Events were lost in silence with two disks and the catalog

**Found by.** Writing an expected failure for the known loss of events.

**How it showed.** One of three relays was down while events were published. The whole folders of the other two were then lost with the catalog, and a page lacked those events without `may_be_short`.
If only their `events` folders go, the page says so. It has shown only in a harness that stands in for the rebuild, and has not been tried on real processes.

**Cause.** It has not been traced.

**It is open.** No fix was tried.

**Test.** `known_issue_events_are_lost_in_silence_if_the_disks_of_their_two_copies_go_with_the_catalog`.
