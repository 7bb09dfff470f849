# After 256 removals the first was forgotten, and muting did nothing

Reports: access-19.

**How it showed.** The first removed viewer got in again, and a viewer who was then muted stayed a speaker.

**Cause.** All rulings were repeated in each account of the room, so only 256 were kept, removals first.

**Fix.** Rulings are sent once on each link, and none is forgotten. A call takes them on 4,096 people. The guide's page then says that no more can be muted or removed.

**Cost.** At the limit a new link begins with 270 KB. Earlier relays still know only 256.

**Tests.** `after_hundreds_of_removals_the_first_still_holds_everywhere_and_muting_works` and `a_guide_is_told_when_the_call_takes_no_more_rulings_and_none_is_forgotten` in `relay/tests/cluster/decisions.rs`, and those of `proto/src/decisions/`.
