# Expiry kept visits in silence

Reports: found by a tester of the operator's tools. That it stopped at its first error was a tester's lead.

A camera died, and a home of its take was removed, or both were, or all relays were lost. The take stayed open, and `expire` kept its whole visit for ever, with status 0 and no word.

A take counted as over only if both homes answered, even one that was no member any more. One home's word is now enough if every member has answered: each home is told of all that is saved.

With neither home, the relays' stamp may be far older than the take's end: the archive's is that of the first seconds, and a witness may have been cut off. To go by it could erase a visit early.
So `expire` keeps such a visit, and once it seems old enough, names the take and fails. `serve` logs the same.

`expire` also stopped at its first error, and named nothing that it had deleted before. It now names each take as it goes, tries the rest, and fails at the end.

**Cost:** a visit with such a take has to be deleted by hand, and a timer fails until then.

**Still open:** homes that are both removed in order leave the take open too, so it needs `--partial` (`known_issue_a_dead_cameras_take_stays_open_if_both_its_homes_are_removed_within_two_minutes`).
The last home would have to end it before it leaves, but a drain has 20 s and a camera two minutes to come back. To end it sooner has not been tried.
The same holds if one home is removed and the other restarts, since a home that has restarted ends a take only once it has compared it with the other's
(`known_issue_a_dead_cameras_take_stays_open_if_one_home_is_removed_and_the_other_restarts`). A developer found that while testing two drains in turn. No fix has been tried.

Tests: `a_take_is_over_by_the_word_of_one_home_once_the_other_is_removed_and_not_before`, `expiry_keeps_and_names_an_old_visit_with_a_take_that_nobody_can_end`, `expiry_goes_on_after_an_error_and_names_all_that_it_has_deleted`.
