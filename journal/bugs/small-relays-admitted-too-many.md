# Small relays admitted more than they could carry through a failure

Reports: promises-6.

**How it showed.** Full relays of 14 times a fixed camera's base froze viewers for up to 664 ms when one failed, and relays of 4 times it in a third of runs. On `thin.toml` about five viewers were admitted,
and seed 2029 froze in one harmless variation of ten.

**Cause.** A crowd is admitted before the homes' loads show the trunks that it brings. Each relay was given its first viewer of a call whether or not that fitted. And nothing was kept for the whole chains
that a failure adds. On a large relay these are a few parts in a hundred. A recording's trunk, counted at its declared rate, had hidden this on `thin.toml` until the fix of relay-7.

**Fix.** With three relays or more, every newcomer but a call's first must fit beside 1.25 reservations for chains, less 2.5% of the egress, and on a home beside a trunk to each relay that carries the call
(`has_room_for_a_failure`). Declared rates count no more than they did.

**Cost.** Fewer are admitted to relays of under 50 reservations. Simulated:

| | Admitted | Runs with a freeze |
|---|---|---|
| `thin.toml`, seed 2029, 16 variations | 5.1 to 2.1 | 1 to 0 |
| Four relays of 14 bases, 32 seeds | 10.5 to 8.6, and at most 19 to 14 | 0 to 0 |
| Four relays of 4 bases, 48 seeds | 3.1 to 1.4 | 15 to 0 |
| Three relays of 7 bases, 32 seeds that nothing was tuned on | 3.9 to 3.0 | 2 to 0 |
| Four calls on four relays of 10 bases, likewise | 4.0 to 3.4 | 1 to 0 |

**Two relays** of 4 bases still froze a viewer in 2 of 64 runs. Each was given a viewer of its own whether or not that fitted, and the last of them then carried both. Now every newcomer but a call's first must fit
into one relay together with all the call's viewers (`could_carry_all`). On 60 new seeds they admit 1.35 viewers where it was 2.02, and the stall falls from 2,887 to 1,351 ms a minute.

**The first viewer** is admitted whether or not it fits. A small ingest could send a keyframe to the other home first, and leave that viewer without it for 700 ms. The camera sends that home its own copy,
so the ingest's viewers now go before it, unless the camera's uplink is thin.

**Tests.** `small_homes_keep_room_for_trunks_that_their_loads_do_not_show_yet_and_for_a_chain` and `relays_that_have_no_room_for_a_failure_admit_only_the_first_viewer` and `two_relays_admit_only_as_many_as_the_last_of_them_carries` in `admission/tests.rs`,
and `two_full_relays_of_four_bases_freeze_nobody_when_one_fails` and `full_relays_of_a_few_megabits_admit_only_those_whom_they_carry_through_failures` in `crates/lab/tests/freezes.rs`.
