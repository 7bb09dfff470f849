# One wall clock, the cluster's median

**The problem.** With one relay of three an hour ahead, [recordings and half of the events were dated an hour late](bugs/one-wrong-clock-misdates-recordings-and-events.md). An ingest that was behind took expired keys until it had asked
two relays, one every 2 s, and for good if it had no catalog. Three corrections existed, each for one reader of the clock: [the greatest lead](bugs/a-slow-wall-clock-shut-a-relay-out.md) for a node's own tokens,
[a majority's time](bugs/a-slow-relay-took-expired-tokens.md) for expiry, which only ever moved forward, and [a median of readings in `load`](bugs/a-slow-calendar-dated-tickets-early.md) for tickets. Dates had none.

**The decision.** A process has one wall clock, and everything reads it. It is the machine's until a poll has said otherwise. A poll reads up to six other machines at once, and the node's own clock counts as one more.
Those that answer place the median between the time that a majority has passed and the time that a majority has yet to reach. The node keeps its date if that lies within a second of the interval, and else moves into it.
Between polls the monotonic clock carries the date.

| Case | Interval | Outcome |
|---|---|---|
| Three clocks, one wrong either way | A point | All three go by the right time |
| Two answer, and one steps | From one to the other | The date that both had agreed on is carried on |
| Two answer, and have never agreed | The same | Each keeps its own, and logs that. Tokens and tickets are dated by the later, so neither shuts the other out. A token must be [good by both](bugs/the-slower-of-two-clocks-took-expired-tokens.md) |
| Under half answer | None | The date is carried on |

The third case has no cure: "A is right and B is fast" and "B is right and A is slow" give the same readings. It is now a condition of the promise.

## Options

| Option | Why not |
|---|---|
| The plain median of the clocks that answer | With one of three dead it is either of two clocks, so a failure would undo what three had settled |
| Telling others the agreed time, not the machine's | The cluster would follow itself, and NTP could never put it right |
| The `Date` header, as before | It has whole seconds, so a right clock could not be told from one that is a second off |
| One relay every 2 s, as before | A majority of five took 8 s after a start. All at once takes one round trip, and is 0.6 handshakes a second for 0.5 |
| A vote for each relay | Two relays on one wrong machine would outvote a third, and [bring an expiry forward](bugs/one-wrong-clock-expired-everything.md) |
| An ingest that follows the relays and has no vote | When the list shrinks to the one wrong relay, it would jump to that clock |

A relay hands its shards the member list only after its first poll, and they serve nobody without one. That costs a start one round trip, or a second if most members hang. An ingest waits up to 3 s, and then takes cameras in any case.

**A wrong guess.** We expected every correction for tokens to go. One stays, as a second reading of the same clock: the latest that another node may go by. Without it the slower of two relays is shut out again.

**What each part gains.** The median alone dates events and recordings rightly, and stops a fast relay from refusing good tokens, which the old majority never did. Asking first closes the seconds after a start.
The tests are in `crates/proto/src/wall_clock.rs`, and on real processes in `crates/cli/tests/cluster/wall_clock.rs`.
