# "The call has ended" covered a live picture

Reports: player-4.

**How it showed.** A camera was stopped and started during a viewer's short outage. The notice stayed for the whole next take.

**Cause.** `ended` named no take, so the standby's late word about the last take ended the new one.

**Fix.** `ended` names its take. For a relay that names none, the take that it last declared is meant. The notice follows from each relay's
latest word (`viewer/takes.rs`).

**Test.** In `crates/relay/tests/cluster/`: `a_late_word_that_the_last_take_has_ended_does_not_end_the_next`.
