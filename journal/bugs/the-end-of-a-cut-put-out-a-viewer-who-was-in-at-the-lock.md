# The end of a cut put out a viewer who had been in the call when it was locked

Reports: none; found while trying to break [the fix for kept tickets](a-kept-ticket-passed-a-later-lock.md), which caused it.

**How it showed.** A call was locked while a cut hid that from a viewer's relay. The viewer was watching then, was later away for 40 s, and came back. When the cut ended it was told that the call was locked.

**Cause.** A return to a call that seemed open counted as a new entry, and the ticket forgot until when its bearer had been there before.

**Fix.** The ticket keeps its terms from before each of its last five returns (`Terms::absences`). A relay that hears of the lock judges each return by those, as it would have had it known (`relay/src/place.rs`).
So whoever had left before the lock is still put out, and so is a spare that a hidden removal would have ended, however long it has watched since.

**Cost.** A ticket grows by about 100 bytes of terms for each absence of over 20 to 30 s, up to five. [Returns to a call that was known to be locked](a-return-to-a-locked-call-was-not-judged-again.md) were left out at first.

**A second attempt.** At first the ticket told of four, and an earlier return counted as an entry, so five absences after the lock within one cut put the viewer out. Now the earliest absences count as one, with the stays between them.
Any number after the lock costs nothing if there was none before it. But if the lock falls into a stay that has been merged so, the viewer counts as having been away. That takes one absence before the lock, and five after it within the cut
(`known_issue_one_long_absence_before_a_lock_and_five_after_it_within_one_cut_put_a_viewer_out`).

**During an upgrade.** A tester found that a relay of commit b86cdd2 refuses such a viewer with no cut, in 2 runs of 2. Only its field `lock` excuses the merged absence, and that relay does not read it
(`known_issue_a_relay_that_is_not_yet_upgraded_refuses_a_viewer_after_six_absences_around_a_lock`). Two ways to hide it from that relay were thought through, and not built, since each misjudges among upgraded relays.
Merging a later pair can swallow the stay in which a hidden second lock falls. Dating the merged absence from the known lock lets in whoever was away at an earlier one that a cut hides.

**What cannot be fixed.** Beyond the cut nobody knows when the lock was made, and relays keep nothing about an absent viewer, so the ticket must answer for every moment whether its bearer was in. A ticket is of bounded length and the absences are not,
so two viewers must get the same terms of whom one was in at some moment and the other not. Erring the other way would let whoever had left get past the lock by coming and going. A longer list only moves the limit, and is sent every 10 s.

**Tests.** In `relay/tests/cluster/places.rs`: `whoever_was_in_at_the_lock_and_came_back_beyond_a_cut_stays_once_that_is_heard` and `five_long_absences_after_a_lock_within_one_cut_put_no_viewer_out`. That it lets in nobody else:
`a_long_stay_beyond_a_cut_does_not_save_a_spare_from_the_lock_and_the_removal_that_it_hid` and `no_number_of_returns_beyond_a_cut_hides_that_a_viewer_had_left_before_the_lock`.
