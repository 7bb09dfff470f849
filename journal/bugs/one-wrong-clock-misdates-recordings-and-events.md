# One wrong clock misdates recordings and events

**Found by.** An independent test of the core (core-27).

**How it showed.** One relay of three was an hour ahead. Recordings and half of the events were dated an hour late, and a search by date missed them. Frames and bills were right.

**Cause.** Each date is that of the one relay that saved or reported the thing.

**Fix.** None yet, and none was built. A relay now knows [the majority's time](a-slow-relay-took-expired-tokens.md), and could date by that. But it knows it only seconds after its start, so a report that it had kept across a restart would seem to have waited for an hour, and a right bill would become wrong. The keeper could instead correct the events by the relays' reports, but idle relays do not report, and their old readings would outvote clocks that have since been set.

**Test.** `known_issue_a_home_with_a_fast_clock_misdates_a_calls_events`.
