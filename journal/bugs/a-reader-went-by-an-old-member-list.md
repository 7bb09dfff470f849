# A reader went by an old member list

Reports: found by a tester of the core, on real processes.

One relay could not reach etcd while the cluster grew from three to eight. Through it, `list` gave 78 of 80 takes, 2 of 40 fetches lacked a take, and `delete` left one. All exited 0.
And when two of three relays were cut off from the third and from etcd, and a relay was added there, a `fetch` beside the two gave 89 of 328 saved frames.

**Cause.** A reader took the member list from its entry alone. And it does without one silent member, since that cannot save alone, though it may have a partner that is not on the list.

**Fix.** `list` carries a digest of the entry's list, `known`. A relay with another list names its members, and the reader asks those too, but for the ones that have drained.
One of those that is silent may as well have been removed, and so also casts the doubt of a removal on an open take: a first version lacked that, and failed `a_reader_sees_a_removal_though_the_old_home_has_not`.
A relay that has failed at each of etcd's members, or has not reached one since its start, says `has_old_list`. If all that answer say so, they answer for no silent member.

**Cost.** While no relay reaches etcd, one silent relay fails `list`, `expire` and reads of whole calls, unless another on its host has seen it stop. `--take` and `--partial` still read. A removed relay counts as silent for as long as any relay that answers lists it, [unless only the entry of the two follows etcd](one-old-member-list-failed-every-read.md).

**What is left.** Two relays can be added beside etcd while *every* older one is out of its reach, and save with each other. To the older ones and a reader beside them, that is in every bit a cluster whose etcd is down, which must still be read
(`known_issue_two_relays_that_are_added_while_no_other_reaches_etcd_are_not_missed`). One added relay is enough in the 6 to 20 s that relays take to give etcd up, or with a static list that is edited on one side of a cut only, since nothing tells a relay that such a list is old.

The other way is to let no new relay save until the older ones list it. That was not built: relays that are added after most were lost would then save nothing, which is when they are needed.

Tests: those of `crates/recorder/tests/recording/old_lists.rs`, and with a real etcd `a_listing_does_without_a_silent_relay_only_while_another_follows_etcd`.
