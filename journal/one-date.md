# One date, also before the clocks have agreed

**The problem.** [The cluster's clock](one-wall-clock.md) had two readings: the date, and the latest that another node might go by. The second kept two relays that had never agreed from shutting each other out.
It also let [an outvoted clock date every ticket](bugs/an-outvoted-clock-prolonged-tickets.md). And a node that had just started [kept its own date](bugs/one-clock-prevailed-over-two.md) wherever the answers left room for it.

**The decision.** There is one date, and a flag that says whether most clocks have ever agreed on it. Once they have, it is carried on as before. Until then a node goes by the median of the clocks that answer, and by the later of two.
Two relays that disagree thus arrive at the same date, which is all that the second reading was for.

| Option for a node that no majority has told | Why not |
|---|---|
| Keep its own clock and the second reading, but only until the first majority | It is the smallest change, but the slower of two relays goes on taking expired tokens |
| The latest clock that answers | With two right clocks and a fast one of four, it goes against most of those that answer |
| Serve nobody | Two relays with one wrong clock would never start, nor three of which one is down |
| Refuse tickets that are dated far ahead | A slow relay that is cut off would refuse everyone who fails over to it. It was not built |

**What it costs.** Where only two clocks answer, have never agreed and one is ahead, the right one now follows it. Both then refuse tokens that are good for less than that lead, and date events late, until a third answers. Before, only the fast relay did.
Tickets that are given meanwhile last that much longer, as they did before. With two slow clocks of five and two silent ones, a node that has just started follows the slow ones.

**Wrong guesses.** We expected the excuse for [a token that has just expired](bugs/an-expired-ticket-excused-an-expired-token.md) to be needed for viewers of a slow relay. Its test's viewer had never been admitted, and one who has is covered by the rule for its own take.
We also meant to drop the quick renewal of a ticket that was dated early. It stays, since all clocks can step forward together.

The test in `crates/proto/src/wall_clock.rs` tries every cluster of up to five clocks that are slow, right, fast or silent.
