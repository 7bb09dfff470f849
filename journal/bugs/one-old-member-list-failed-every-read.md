# One old member list failed every read

Reports: found by a tester who tried to break [the reader's use of every list](a-reader-went-by-an-old-member-list.md), on real processes.

One relay could not reach etcd while a lost one was deleted and another added. Through any entry, `list` and `fetch` then exited 1 for want of the deleted relay, which `status` did not show.

**Cause.** A reader asked whoever was on any relay's list, even on one that said `has_old_list`. The added relay had never heard the deleted one, so none could answer for it.

**Fix.** If the entry follows etcd, a reader takes no members from a relay that does not. The entry has the roll, so what an old list has beyond that has been removed.

**Cost.** If etcd has lost its data, and no relay that follows it knows of a member, an old list does not make up for that. A read that enters by the relay with the old list still goes by that list, and fails aloud.

Test: `an_old_list_does_not_bring_back_a_relay_that_the_entry_has_seen_removed`.
