# A call's end and a viewer's departure waited without limit for a silent relay

**Found by** a reading of the known faults of 0.5 (K44).

**How it showed.** After a camera's homes had died, no `call.ended` came until an operator gave them up. P270 promises two minutes.

**Cause.** 0.5 [waited for evidence](../four-last-wrong-answers.md#calls-whose-relays-cannot-report), since 0.4 had told one call as two.

**Fix.** Calls and stays end after two minutes, as `unheard`. If the relay reports, `usage.added` corrects the bill and the visit's end, and a camera or viewer that is still there is told as `resumed`, so there is one visit and each viewer counts once. A call stays open while another relay has its viewers.

**Cost.** P270 cannot hold together with P484, which promises the wait, so the first part of P484 is given up. After a partition of over two minutes a back end gets an end and a resumed start where it got neither. Five tests that asserted the wait now assert the limit, the same totals and one visit.

**Test.** `a_call_whose_homes_cannot_report_for_minutes_is_ended_in_time_and_resumed_as_one_visit` and its neighbours, in `crates/server/src/events/tests/bills.rs`.

**What the fix broke.** An independent test of it found three regressions, none of which was released. A resumed call had lost its earlier takes, and so their notes (undo-2). A camera that restarted during the cut made two visits (undo-3), and one that slept for over five minutes made one (undo-4).
A resumed run now inherits the takes, a corrected end joins two visits, and a home's late word that frames had stopped rules out `resumed`. `the_visits_are_the_same_with_and_without_a_cut_whatever_the_camera_does_meanwhile` compares each case with the same call without a cut.
