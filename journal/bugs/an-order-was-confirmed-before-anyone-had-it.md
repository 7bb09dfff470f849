# An order was confirmed before anyone had it

Found by the seeded test of weeks of orders.

**How it showed.** Without a catalog, 8 of 16 seeds lost a confirmed order, or its undoing.

**Cause.** With no camera, a relay confirmed an order as soon as it had sent it. The next order, at another relay, could overtake it.

**Fix.** It waits until the call's best relays have echoed it. Seeds 7 and 13 still failed, for [two more causes](an-end-was-confirmed-before-it-was-kept.md). With a catalog all 16 passed.

**Test.** `the_owners_word_holds_for_weeks_in_the_relays_folders`, in `crates/relay/tests/cluster/weeks.rs`.

**Cost.** One round trip more.
