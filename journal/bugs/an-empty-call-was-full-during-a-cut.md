# An empty call was full while its homes were apart

**Found by.** An independent test of the fixes (fixes-72).

**How it showed.** The two relays of a cluster were cut off from each other. Once as many viewers as `max_viewers` had come and left, nobody got in.

**Cause.** [A place that was given during a cut stayed given](a-cut-between-the-homes-exceeded-the-limit.md) until the other home answered, even if this one had seen its viewer leave.

**Fix.** A home takes back the place of a viewer who watched and then said that it was leaving. No message says that to a home, but the time does: an edge gives up such a seat within 5 s of its feed, and keeps any other for 30 s.

Taking back every unused place would be simpler, but a viewer who vanishes may have moved beyond the cut, and a connection without video may be the standby of one who watches there. Those places stay given.

**Test.** `a_viewer_who_comes_and_leaves_during_a_cut_frees_its_place`. The rest is `known_issue_a_viewer_who_vanishes_during_a_cut_keeps_its_place`.
