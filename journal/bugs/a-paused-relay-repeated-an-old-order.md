# A paused relay undid a lock with an old order

**Found by.** An independent test of the record of requests (audit-3).

**How it showed.** A relay was paused with `unlock` or `admit` in hand. The client sent that again to another relay, and then `lock` or `remove`, which was confirmed. When the first relay went on, it undid that.

**Cause.** The API looked for the request's key only when the request came, and a router dated an order when it got it. So an order that had waited anywhere in between outranked all others. `close` and `open` already named the state that they were meant for.

**Fix.** An order names when the decision was made that it replaces. The API reads that first, and only then looks for the key. The router reads the catalog once the order has come, and leaves the order out if a later decision stands. The API gives it again only within a second, which serves orders that merely crossed.

Dating the order by its arrival at the API would have needed no reads. But the time in a paused relay's socket can be measured only by comparing two clocks.

The answer `saturated` was lost if the router had other decisions pending, since the relay then asked again without the order. An order that is not carried out is no longer pending.

**Cost.** Up to three more reads of the catalog for each order. A relay that has neither the catalog nor the call's frames leaves `unlock`, `admit` and `unmute` to another.

**What is left.** A request without a key that a paused relay has not begun to read looks new, since nothing in it says when it was sent.

**Orders of `panorelay call`** go to a relay directly, and had the same fault. The command now reads that relay's clock first, and names the date at which it will stop waiting. The router drops an order that it comes to later. That compares one clock with itself, and costs one more request.
Naming the decision that it replaces, as the API does, would have made `unlock` fail while the catalog is out of reach.

**Test.** `relay/tests/cluster/late_orders.rs`, and `a_relay_carries_out_no_order_that_its_client_has_stopped_waiting_for`.
