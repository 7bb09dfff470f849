# Made-up relays swamped the recorders

Reports: none; found by a tester of the core, in two forms.

**How it showed.** A camera named a new second home in each of 45,000 saves. Its relay grew by 21 MB and its recorder took 13% of a core, until a restart. One call's administrator sent 2,000 deletions with 250 made-up holders each.
Every relay grew from 56 to 300 MB, their recorders took up to 92% of a core, another call's `fetch` failed, and a restart did not help.

**Cause.** Each relay that a manifest named became a peer, for good, and every tick goes through all peers.

**Fix.** There are at most 256 peers beyond the number of members. Any further relay that is not listed counts as down, as it would after 1.5 s, and takes no memory.
A deletion keeps at most eight holders that are neither members nor known to hold the take.

**Cost.** If a take was held by more than eight relays that have since been removed, a relay that never knew it does not wait for the others before it forgets the tombstone.

**Tests.** `made_up_relays_are_few_as_peers_and_keep_no_member_out` and `a_tombstone_keeps_few_of_the_holders_that_only_its_sender_knows_of`.
