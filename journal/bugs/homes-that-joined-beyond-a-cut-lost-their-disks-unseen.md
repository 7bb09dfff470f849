# Homes that joined beyond a cut lost their disks unseen

Reports: none; found by a tester of [the fix for lost homes beyond a cut](a-removed-home-took-a-takes-end-with-it.md), on real processes.

**How it showed.** Two relays were cut off from etcd and their camera. Two more were added, the camera saved 18 s to those, and all three died.
The cut healed, and the two started with new disks. `fetch` exited with 0, with 183 of 758 saved frames.

**Cause.** A disk counted as lost only where its old number was known, and the old homes had never met those. Nor were the two their candidates, having been gone when they were first listed.

**Fix.** A new disk keeps the time from which it is new. If etcd or a peer has an earlier stamp of its relay, it says `is_replaced` from then on, and tells every member.
A home counts that as a lost disk, once, and a reader does for a home that has yet to meet it. Until then the disk is [on trial](a-snapshot-lifted-a-doubt-before-it-was-caught-out.md).
A member that is gone when it is first listed counts as a candidate. Homes cannot wait for members that they do not know, so such a loss also counts for a take that they have ended, if they have heard its camera since they started. So does any other, while they have yet to meet such a member.

**Cost.** An optional field in `testimony` and `standing`, and two in the stamps' file. If a home first meets two relays only after both have had new disks, its abandoned takes need `--partial`, even if those were replaced in turn.
A relay meets all members when it joins, so that takes a cut, or two relays that are down.

## What is left

| What happened | What looks the same | Test |
|---|---|---|
| Neither etcd nor a relay that is left knew of the first disks, as on a static list | Two relays are listed, and then start for the first time | `known_issue_a_take_ends_early_if_nothing_else_knew_of_the_first_disks_of_its_homes` |
| The cut lasted until the old homes ended the take. They have restarted since | The take was ended long ago. While its homes were stopped, two relays joined and had their disks replaced | `known_issue_a_take_ends_early_if_homes_that_ended_it_without_listing_its_last_ones_restart` |

No fix is possible for the first: all that runs has the same bits in both histories, and adding relays must fail no read.
A first fix left the second case open without a restart too, if the home that was known came back first. What is left of it needs homes to note on their disks which takes they ended while etcd was away.
That was not tried. Doubting every take that relays have ended [was, and was undone](a-removed-home-took-a-takes-end-with-it.md#what-is-left).

**Tests.** `new_disks_count_of_relays_that_joined_beyond_the_cut`, `a_take_that_was_ended_before_one_of_its_last_homes_was_listed_is_doubted_too`, `a_reader_sees_those_new_disks_though_the_old_homes_have_not`,
and for what must still be read `relays_that_joined_beyond_a_cut_cast_no_doubt_if_one_has_kept_its_disk`.
