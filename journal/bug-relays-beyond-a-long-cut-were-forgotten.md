# Relays beyond a long cut were forgotten

Reports: none; left open by the fix of recording-1.

Ten minutes into a cut, the relays on etcd's side forgot those beyond it. Reads there no longer missed them, and lacked in silence what they had gone on recording. A relay that joined during the cut never knew of them.

When two or more relays have left etcd without draining, the first working relay now writes their records back, as gone and with no lease. Every relay, new or restarted, then lists them until they return.

So after two relays have died for good within ten minutes of each other, `list`, `expire` and reads without `--take` fail until an operator deletes those records, or starts relays under those numbers. Nothing else can tell
them from relays that are recording. One relay alone is still forgotten, or every death would need an operator: `known_issue_a_relay_that_was_forgotten_while_cut_off_is_not_missed`.

Tests: `two_lost_relays_are_missed_even_by_one_that_joins_later_until_they_return`, `two_lost_members_are_forgotten_only_once_an_operator_has_deleted_them`, `one_lost_member_is_not_kept_nor_are_those_that_drained`.
