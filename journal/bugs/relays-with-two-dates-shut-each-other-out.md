# Relays with two dates shut each other out

**Found by.** an independent test of the changes to access (seats-1). It was a regression, and in no release.

**How it showed.** One clock of three was an hour ahead. Another relay died, and the fast one restarted. It then refused the tokens of the one that was left.

**Cause.** The restarted relay had no majority and went by its own clock. The other kept the date that all three had agreed on. The second reading, which had bridged that, [was gone](../one-date.md). Two tests had been changed so that both relays had one date, which hid it.

**Fix.** A relay tells the date that it goes by, if most clocks have agreed on it, and one without a majority takes that. The test of a slow relay's tickets has its slow relay again.

**Test.** `a_node_that_restarts_beside_one_other_takes_the_date_that_most_clocks_had_agreed_on`, `every_ticket_that_it_gives_a_viewer_is_good_at_another_relay`.
