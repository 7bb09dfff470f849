# A relay that was cut off obeyed a removed guide

Reports: none; found while trying to break the fix of access-4.

**How it showed.** A guide was removed while its relay reached no other. It then locked the call there, or removed the other guide, and that stood everywhere once the cut had healed.

**Cause.** A relay that had once heard all decisions took itself to know them for ever.

**Fix.** A relay that is partitioned holds guides' requests as one that has not been briefed does, until 2 s after it has rejoined, and then obeys those who are still guides. A guide sends each decision to
both its relays, so the other obeys at once. Relays that are cut off together do not know it, and still obey. Mending that needs decisions that name their author and can be taken back.

**Cost.** The last living relay of a cluster obeys no guide while it lacks the camera, nor for 2 s after.

**Tests.** In `relay/tests/cluster/returns.rs`: `a_relay_that_is_cut_off_obeys_a_guide_only_once_it_knows_that_it_was_not_removed`, and
`known_issue_relays_that_are_cut_off_together_obey_a_guide_who_was_removed_meanwhile`.
