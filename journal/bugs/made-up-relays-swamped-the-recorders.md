# Made-up relays swamped the recorders

Reports: none; found by a tester of the core, in two forms.

**How it showed.** A camera named a new second home in each of 45,000 saves. Its relay grew by 21 MB and its recorder took 13% of a core, until a restart. One call's administrator sent 2,000 deletions with 250 made-up holders each.
Every relay grew from 56 to 300 MB, their recorders took up to 92% of a core, another call's `fetch` failed, and a restart did not help.

**Cause.** Each relay that a manifest named became a peer, for good, and every tick goes through all peers.

**Fix.** There are at most 256 peers beyond the number of members. Any further relay that is not listed counts as down, as it would after 1.5 s, and takes no memory.
A deletion keeps at most eight holders that are neither members nor known to hold the take.

A second tester got round that by deleting each take again and again, with eight more each time. After a restart every listing named them all, outgrew a message, and failed the reads of every call.
So the eight are now for a tombstone's life, and a listing names at most 1,024 relays beyond the members. The bound on peers also [kept an added relay from catching up](a-relay-that-was-listed-late-never-caught-up.md).

**Cost.** If a take was held by more than eight relays that have since been removed, a relay that never knew it does not wait for the others before it forgets the tombstone.

**Tests.** `made_up_relays_are_few_as_peers_and_keep_no_member_out`, `a_tombstone_keeps_few_of_the_holders_that_only_its_sender_knows_of`,
`deleting_a_take_again_adds_no_more_made_up_holders` and `made_up_holders_on_a_disk_fail_no_read_of_another_call`.
