# An end was confirmed before it was kept

**Found by.** The seeded test of weeks of orders, with seeds 7 and 13 and no catalog.

**How it showed.** An ended call showed a stranger frames after all relays had restarted, and an opened call stayed ended.

**Cause.** A home confirmed an end on its own word, in the instant in which it was given. No folder had it yet, so a restart lost it. The other home had not heard of it either, so an opening there was dated before it. Real relays write their folders up to some hundred milliseconds later, and nothing waited for that.

**Fix.** Without a catalog, an order is confirmed once the synced folder of a home has it, or with no camera that of one of the call's best relays. An end also waits for both homes. An opening first hears from each relay that it asks.

Of about 140 further seeds, 39 and 127 then kept a removal for twenty idle minutes. A relay stayed on a call while anything was pending, even if its own order had been confirmed, and a new router took what it remembered for unsaved. Both are mended.

**Test.** All four seeds, in `crates/relay/tests/cluster/weeks.rs`. `without_a_catalog_an_order_is_pending_until_the_folder_of_a_home_has_it`, in `crates/relay/tests/cluster/confirmations.rs`.

**Cost.** Without a catalog, confirmation waits for a write of the file. It never comes while neither home can write, although the order acts.
