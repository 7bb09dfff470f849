# Relays beyond a long cut were forgotten

Reports: none; left open by the fix of recording-1.

Ten minutes into a cut, the relays on etcd's side forgot those beyond it. Reads there no longer missed them, and lacked in silence what they had gone on recording. A relay that joined during the cut never knew of them.

When a relay has left etcd without draining, the first working relay now writes its record back, as gone and with no lease, and does so again if etcd loses its data. Every relay, new or restarted, then lists it until it returns.
At first that was done only for two or more, but a second relay can join the first beyond the cut after that has been forgotten.

So each relay that dies for good needs an operator, who deletes its record or starts another under its number. Nothing else can tell it from one that is recording. Until then each read waits 3 s for it, and with a second relay down,
`list`, `expire` and reads without `--take` fail. The deletion now takes effect at once.

A relay that has drained is still forgotten, since that is how one is removed. [It then may not record](a-removed-relay-recorded-where-no-read-looked.md) until it has rejoined.

Tests: `two_lost_relays_are_missed_even_by_one_that_joins_later_until_they_return`, `one_lost_relay_is_missed_even_by_one_that_joins_later`, `lost_members_are_forgotten_only_once_an_operator_has_deleted_them`,
`a_lost_member_is_written_back_again_when_etcd_has_lost_its_data`, `members_that_drained_are_not_kept`.
