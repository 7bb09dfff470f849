# A guide who muted everyone was thrown out

Reports: player-6.

**How it showed.** After about thirty rulings the page was denied, and the rest were lost.

**Cause.** Each ruling went out at once, beyond the limit of ten messages a second, and that refusal was final.

**Fix.** Every message of a viewer is counted against the limit (`viewer/allowance.rs`). Rulings wait in order, also through an outage. A relay allows
bursts of 60 and not 30, since a link that stalls delivers many at once. The cost: beyond the first 20 or so, about seven rulings leave each second.

**Test.** In `crates/relay/tests/cluster/`: `a_guide_who_mutes_everyone_many_times_over_stays_and_is_obeyed`.
