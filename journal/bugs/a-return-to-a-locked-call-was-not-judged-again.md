# A return to a call that was known to be locked was not judged again when a cut ended

Reports: none; found by a developer while reviewing [the absences in tickets](the-end-of-a-cut-put-out-a-viewer-who-was-in-at-the-lock.md), which had mended this only for calls that seemed open.

**How it showed.** A call was locked, and a cut then hid the guide's next decisions from the homes. Three tickets that would have been refused came back there, and stayed in when the cut ended:

- a spare that a hidden removal had ended, if it watched for 40 s;
- the same spare at once, if the guide removed somebody else after its return;
- the ticket of someone who was away when the guide unlocked the call and locked it anew.

**Cause.** A ticket kept its earlier terms only for returns to a call that seemed open. Any other return was judged by the terms that the bearer had earned since, and against the last removal alone.

**Fix.** Every return that rests on a kept place is noted, with the versions of the lock and the last removal that its relay knew of (`relay/src/place.rs`).
It is judged again by the terms from before it, against the standing lock and the removals made before it, if its relay had missed those. `Terms::returned_ms` is gone.

**Cost.** A ticket grows by 100 to 150 bytes of terms for each long absence from a locked call too, up to five. A guide's with a replaced link has one such entry.
Earlier tickets are still read. One that is renewed across the upgrade is not judged again for a return to a locked call from before that.

**Checked.** 150 random histories of returns, locks, removals and a new link were played with a cut and without, before the fix and after. The fix changed no outcome there, and 147 end the same with the cut as without.
In one the viewer stays where it would have been refused, but the guide had unlocked the call since, so anybody could have come in. The other two are what is left.

**What is left.** With a replaced link, only time in the call after the last removal earns a long absence. Time beyond a cut that hides the removal does not count, so a viewer who watches there and is then away for long is put out when the cut ends
(`known_issue_a_stay_beyond_a_cut_earns_no_absence_after_a_removal_that_the_cut_hides`). A second window of the removed viewer sends just the same, and the guide has seen neither.
Counting that time is what let the first of the three tickets in.

**Tests.** All of `relay/tests/cluster/hidden.rs`. For the three tickets, `a_long_stay_beyond_a_cut_does_not_save_a_spare_from_a_hidden_removal_in_a_locked_call`, `a_second_removal_beyond_a_cut_does_not_save_a_spare_from_the_first`
and `whoever_was_away_when_the_call_was_locked_anew_beyond_a_cut_is_out_once_that_is_heard`. For promise 1, `a_viewer_whose_ticket_is_full_of_absences_changes_relay_at_once_with_a_replaced_link`.
