# A relay with a slow clock took expired tokens

**Found by.** An independent test of the core (core-25).

**How it showed.** One relay of three was an hour behind. Tokens that had expired half an hour earlier watched there, and deleted a recording.

**Cause.** It knew that it was behind, but used that only to date its own tokens.

**Fix.** A token has also expired once most of the cluster's clocks have passed its date. Going by the latest clock would let one fast relay shut everybody out. The others' time is carried on by the steady clock, so a relay whose own clock is then put right does not overshoot.

Of two relays neither has a majority. A relay also goes by its own clock for its first seconds, and while it reaches too few others.

**Test.** `a_node_dates_its_tokens_by_the_latest_clock_and_judges_others_by_the_majority`, in `crates/node/src/clock_lag.rs`.
