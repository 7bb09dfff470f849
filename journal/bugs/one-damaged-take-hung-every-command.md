# One damaged take hung every command

Reports: recording-6.

A relay with over 16,384 holes in a take sent a listing that nobody could parse. The command dialled it again for ever, since the messages before that one renewed its timeout.

A relay now names only its longest 16,384 runs, says that it has more, and still takes frames that fill its holes. A reader gives up on a relay that has hung up four times in mid-listing.

Tests: `a_relay_with_more_holes_than_a_message_can_name_still_lists_what_it_can`, `a_relay_that_always_hangs_up_in_the_middle_of_its_listing_counts_as_silent`.
