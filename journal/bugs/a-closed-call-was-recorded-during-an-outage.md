# A closed call was recorded while the catalog was out of reach

**Found by.** An independent test of the fix of [a start that was erased](a-stale-relay-erased-the-start-of-a-visit.md) (crack-3).

**How it showed.** With etcd stopped, cameras started at twelve closed calls. All were refused, but each call then had a recording of up to 4 s.

**Cause.** That fix had a relay date an end only once the catalog had answered, and a camera saves what it has filmed unless it is given that date.

**Fix.** The relay also dates the end if its copy of the calls has it, and it hears another relay or is the only one. A relay that hears of an end tells of any later opening in its own copy.

**What is left.** Several relays that are cut off together, from the catalog and from all that know of an opening, again have up to 3 s erased that were never confirmed. They cannot tell that from an outage of the catalog. A relay that hears nobody still has its camera save.

**Test.** `without_the_catalog_a_relay_dates_an_end_that_its_copy_has_unless_it_hears_no_other`. What is left is the expected failure `relays_that_are_cut_off_together_date_an_end_that_has_been_undone`.
