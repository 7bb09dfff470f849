# A guide was not told that a cut held up its decision

Reports: none; left by the fix of [the cut-off relay that fed a removed viewer](a-cut-off-relay-fed-a-removed-viewer.md).

**How it showed.** The guide's two relays were cut off from both homes. Its page showed the call as locked and the viewer as gone, and neither was so, although the guide could itself reach the homes.

**Cause.** A relay answered for a decision as soon as it had made it. And the guide stayed where it was, since to a client such a cut is a camera that is away.

**Fix.** A decision is `pending` until frames have come after it and a home's account of the room holds it (`relay/src/router/confirmation.rs`). The guide's list says so.
A relay that has no frames meanwhile gives its guides a ticket, which holds the decisions, and asks them to migrate to each relay that it misses in turn. Pages of earlier releases do that too.
In simulation the removed viewer is out 0.1 s after the decision, or 0.7 s if the cut has only just begun.

**Cost.** The list says "not in effect yet" for up to a second after each decision, and for as long as the camera is away. If a relay is dead then too, the guide dials it up to ten times in vain.

**Tests.** In `relay/tests/cluster/cuts.rs`: `a_guide_is_told_for_as_long_as_a_cut_keeps_a_decision_from_the_homes`, `a_guide_who_can_reach_the_homes_itself_takes_a_removal_across_a_cut`,
and for the cost `a_decision_is_confirmed_soon_at_any_relay_while_any_other_is_dead`.
