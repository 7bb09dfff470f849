# A relay that was cut off obeyed a removed guide

Reports: none; found while trying to break the fix of access-4.

**How it showed.** A guide was removed while its relay reached no other. It then locked the call there, or removed the other guide, and that stood everywhere once the cut had healed.

**Cause.** A relay that had once heard all decisions took itself to know them for ever.

**Fix.** Each decision names its guide and its time, by the call's clock but later than all that were known (`proto/src/decisions/`). Removals are taken in that order, and a decision falls if its guide
had been removed by then. The last four about each subject are kept, so that the one before stands again. Tickets carry the authors too, or the removed guide's own would bring its decisions back without them.

A relay that knows itself partitioned dates a guide's decision at once, and withholds it until 2 s after it has rejoined. Dating it only then let a guide who was removed there get in first.
A guide sends each decision to both its relays, so the other obeys at once. Relays that are cut off together cannot know of the removal, and obey until the cut ends.

**Cost.** The last living relay of a cluster obeys no guide while it lacks the camera, nor for 2 s after. A ruling between relays is nearly twice as long. Whoever a removed guide has put out must open the link again.
Relays' readings of the clock can differ by a second, and so can the order. A relay of an earlier release takes nothing back.

**Tests.** In `relay/tests/cluster/`: `a_relay_that_is_cut_off_obeys_a_guide_only_once_it_knows_that_it_was_not_removed`,
`what_a_removed_guide_decided_at_relays_that_were_cut_off_together_falls_after_the_cut` and `of_two_guides_who_remove_each_other_across_a_cut_the_first_stays_wherever_it_is`; and those of `proto/src/decisions/`.
