# A take with damaged manifests could not be deleted

Reports: none; found while attacking the fixes of the archive's listing.

A take that only the archive had, and whose manifests there were all damaged or gone, failed every read of its call, and `delete` could not remove it: a tombstone was made from the take's manifest.

A deletion now makes such a tombstone from the take's name alone, through relays and with `--archive`. `expire` leaves the take, since its age is unknown.

Tests: `a_take_that_is_known_only_by_damaged_manifests_can_be_deleted`, `a_take_whose_manifests_are_all_damaged_can_be_deleted_from_the_archive_alone`.
