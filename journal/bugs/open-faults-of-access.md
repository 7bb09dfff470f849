# Faults of access that stay open

**Found by.** Reviews of the known limits (K22, K25, K57, L22), and independent tests of the rights (rights-21).

**Cause and fix.** For all but the last, a relay cannot tell the fault from a case that must get the other answer. [What access cannot know](../what-access-cannot-know.md) has each pair, and the fixes that we weighed.
The last needs new links and a new stream key, since each carries its own expiry, and was not attempted.

| How it shows | Test, with the prefix `known_issue_` |
|---|---|
| A stranger enters a locked call after all relays and the camera have restarted, with no catalog or folder | `relays_with_no_folder_or_catalog_lose_the_lock_when_they_restart_with_the_camera` |
| Without a catalog, an earlier call's lock puts viewers out | `without_a_catalog_a_relay_whose_clocks_stood_still_brings_an_old_lock` |
| A removed viewer carries on while a cut keeps the order pending | `without_a_catalog_a_cut_that_keeps_the_guide_from_both_homes_delays_a_removal` |
| A leaked key's thief stays in when the key is retired in three steps | `a_thief_is_put_out_when_its_key_is_retired_in_three_steps` |
| A viewer who had left passes a large lock that only tickets know | `a_large_lock_that_is_known_only_from_a_ticket_names_no_seat_that_had_left` |
| A lock acts but stays pending once the camera and a home are dead | `a_lock_is_confirmed_once_the_camera_and_its_ingest_are_dead` |
| A call's `valid_days` cannot be extended | `a_calls_life_can_be_extended` |
