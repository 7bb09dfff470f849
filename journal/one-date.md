# One date, also before the clocks have agreed

**The problem.** [The cluster's clock](one-wall-clock.md) had two readings: the date, and the latest that another node might go by. The second kept two relays that had never agreed from shutting each other out.
It also let [an outvoted clock date every ticket](bugs/an-outvoted-clock-prolonged-tickets.md). And a node that had just started [kept its own date](bugs/one-clock-prevailed-over-two.md) wherever the answers left room for it.

**The decision.** There is one date, and a flag that says whether most clocks have ever agreed on it. Once they have, it is carried on as before. A relay also tells others such a date, and a node without a majority takes it.
The cluster does not follow itself by that, since the machines' own clocks move any date that most of them contradict. If nobody has one, a node goes by the median of the clocks that answer, and in a tie by its own.

All that is left of the second reading is for that tie: the tokens that a node makes for itself last as much longer as the latest clock is ahead. Tickets are dated by the one date.

| Option for a node that no majority has told | Outcome |
|---|---|
| In a tie, the later clock | Built (95bfbde1), since the slower of two relays then takes no expired token, and no second reading is needed. A right relay then gave a fast clock a second vote, and [recordings expired a year early](bugs/one-fast-clock-erased-recordings.md) |
| Not asking others for their date | Built in the same commit. A relay that restarted and one that had kept the agreed date [shut each other out](bugs/relays-with-two-dates-shut-each-other-out.md) |
| The latest clock that answers | With two right clocks and a fast one of four, it goes against most of those that answer |
| Serve nobody | Two relays with one wrong clock would never start, nor three of which one is down |
| Refuse tickets that are dated far ahead | A slow relay that is cut off would refuse everyone who fails over to it. It was not built |

**What is left.** Of two relays that have never had a majority, the slower still takes expired tokens. With two slow clocks of five and two silent ones, a node that has just started follows the slow ones.

**Wrong guesses.** We took it that whatever erases was safe from one fast clock, since it asks two relays. Those state their cluster's date, and not their machine's.
We expected the excuse for [a token that has just expired](bugs/an-expired-ticket-excused-an-expired-token.md) to be needed for viewers of a slow relay. Its test's viewer had never been admitted, and one who has is covered by the rule for its own take.
We also meant to drop the quick renewal of a ticket that was dated early. It stays, since all clocks can step forward together.

The test in `crates/proto/src/wall_clock.rs` tries every cluster of up to five clocks that are slow, right, fast or silent.
