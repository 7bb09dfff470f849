# Relays were trusted to remember archived takes

Reports: found by a tester of the operator's tools. The second row was found by a developer while reviewing the fix of the first.

No relay passes on the manifest of a take that is wholly archived, so disks that are replaced one after another wear it away. Several things took it for granted that some relay still had it.

| What showed | Fix |
|---|---|
| Through a relay without an archive, `list` and `fetch` left the take out, and `delete` left it, all with status 0 | Relays say whether they have an archive. If the entry has none, one that has is asked to list it, and frames are read through that one |
| So they still did while the only relays with an archive were down | Relays without one remember, on their disks, which members had one. The archive then counts as down |
| While the archive was down, `list` left it out with a warning and status 0, and `expire` said nothing | Both fail. `expire` erases nothing meanwhile, since the take that it cannot see may be the latest of a visit |
| A take that relays had ended for a dead camera needed `--partial` for good, since no home could vouch for its end | Its homes go on looking after it, and one with a new disk takes the other's word |

Passing every manifest on would not have been enough: all relays can be lost, which is what the archive is for.

**Cost:** one more round of listing through a relay without an archive. `list` exits with 1 whenever it warns that whole takes may be missing, and expiry waits for the archive.
Homes exchange the manifests of dead cameras' archived takes after each restart. A relay's `standing`, its `testimony` and its stamps gain optional fields.
If only one relay has an archive, reads of whole calls fail while that is down.

Tests: `a_take_that_only_the_archive_has_is_read_and_deleted_through_a_relay_without_one`, `a_reader_that_enters_by_a_relay_without_an_archive_is_told_that_the_others_is_down`,
`a_reader_is_told_if_the_only_relays_with_an_archive_are_down`, `list_and_expire_fail_while_the_archive_is_down_and_a_take_that_is_named_twice_is_read_once`, `a_dead_cameras_archived_take_is_whole_after_its_homes_disks_are_replaced_in_turn`.
The cluster tests' function that lists takes expected status 0 while the archive was down. It now expects 1 then, and 0 otherwise.
