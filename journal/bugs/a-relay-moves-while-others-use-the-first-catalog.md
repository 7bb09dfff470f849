# A relay moves while others use the first catalog

**Found by.** an independent test of the operator's tools (admin-3).

**Wrong answer. One slip, which the guide says is refused. P441 and P18.**

The catalog is moved to an etcd with an authority of its own, by restarting relays in turn. Relays 1 and 2 moved without a refusal, and confirmed 90 frames. A `fetch` through relays 3 and 4 then exited with 0 and had none of them,
and their API left the take out with `may_be_short: false`. `status` names the trouble only for the seconds in which the two groups still list each other.

The move repeated in 3 runs of 3, and the short read in the two that waited for the member lists to part. The control, in which both etcds have one authority, was refused.

**Cause.** The former etcd is dialled with the new one's certificates (`cli/src/catalog/location.rs:105`), and any error counts as "the same store" or "not in use" (`cli/src/catalog/admission.rs:139`). By the code, an etcd that is slow or firewalled passes too.

**Fix.** A relay that moves asks the members that it last knew how their catalogs stand, and refuses if one answers from another. That needs no access to the former etcd.
Relays that cannot read their own catalog do not count, so a lost etcd can still be replaced by restarting relays in turn. If it then returns, those that are left on it [give it up](../one-catalog-in-force.md).

**Test.** `a_relay_is_refused_a_move_while_others_use_a_catalog_that_it_cannot_read` and `relays_move_in_turn_while_the_former_catalog_is_down_and_give_it_up_when_it_returns`.
