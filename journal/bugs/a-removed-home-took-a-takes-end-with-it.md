# A removed home took a take's end with it

Reports: none; left open by [the fix for refilled homes](refilled-homes-vouched-for-a-takes-end.md). The other holes were found by a developer while reviewing that fix.

**How it showed.** A camera changed homes beyond a cut, saved 8 s there and died. One new home lost its disk, and the other was removed from the cluster. A read ended the take at the cut, and called it whole.

**Cause.** The old homes knew a lost disk only by its new number, and a relay that is removed never shows one.

**Fix.** A removal counts as a lost disk. Each relay keeps the last member list with its stamps, so it also sees one that was made while it was stopped. A reader sees one that the home has yet to.
A cluster is made smaller by removals too, so two of them count only if one of those members was listed as lost: its lease had run out without a drain (`is_lost`).

**Other holes in `doubted_end`.** Each gave the same short read, and has a test in `new_disks.rs`.

| The loss went unseen if | Now |
|---|---|
| The two had been listed as gone for a while, and so were no candidates any more | A home keeps the candidates of every list while the take was open. After a restart, all that are gone count |
| They were first in the camera's region, and not among the first eight of the cluster | The first eight of the home's region count too |
| The home had never met their old disks, as after an upgrade | It dials the candidates whose disks it does not know, once for each open take |
| The power failed when the new numbers were synced, and the manifest with the doubt was not | The doubt is kept beside the numbers until that manifest is synced |
| A refilled home took the old home's word between the two losses, and the old one was then given up | A home that waits for the second disk gives its word as second-hand |
| The home could not read the take at the time | The doubt waits until it can |

A take whose camera is heard for 5 s after the first loss is no longer doubted at the second.

**Cost.** More reads that look alike fail aloud: a take that was open, and that its camera never ends, needs `--partial` after a new disk together with a removal, or after two removals of which one was of a lost member.
Removing any number of relays that have drained, or from a static list, costs nothing, and nor does one lost relay that is removed. A home dials up to 16 relays once for a take. A member's record in etcd has the optional `is_lost`.

## What is left

In both cases a second history leaves every relay that runs, and the reader, with the same bits, and its read must succeed. A cut leaves no trace, since relays that share no take do not speak.

| What happened | What looks the same | Test |
|---|---|---|
| Both homes beyond the cut were taken off a static list | The camera died, and the cluster was made smaller by two | `known_issue_a_take_ends_early_if_both_homes_beyond_a_cut_are_taken_off_a_static_list` |
| Relays had ended the take. Its camera came back to two other homes beyond a cut, and both lost their disks | The camera never came back, and any two of its candidates lost their disks, even years later | `known_issue_a_take_ends_early_if_its_camera_came_back_to_other_homes_and_both_lose_their_disks` |

Two that drain there *together* [now stay listed as lost](drained-relays-took-their-recordings-with-them.md), so that read fails aloud. So does one [after they have drained in turn](a-forgotten-home-let-a-take-be-ended-early.md).

**Tried.** Counting every removal as a loss makes the first read fail. It also fails an abandoned take for good after ordinary shrinking (`making_a_cluster_smaller_fails_no_abandoned_take`).
Doubting takes that relays have ended makes the second fail. Two lost disks then fail nearly every take that a crash has ever cut off, and with it each read of its call (`two_lost_disks_fail_no_take_that_had_ended_or_goes_on`). Both were undone.

**Tests.** `a_take_fails_aloud_if_a_home_beyond_a_cut_is_removed_and_the_other_loses_its_disk`, `removals::` and `new_disks::` in the recorder's tests,
and with a real etcd `a_take_fails_aloud_if_its_homes_beyond_a_cut_are_lost_and_return_with_new_disks`.
