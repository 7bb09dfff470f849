# A viewer with a good token was denied after ten minutes asleep

Reports: player-2.

**How it showed.** The page said "This link does not work" on waking.

**Cause.** Its ticket had lapsed, so the relay took it for a newcomer, and refused the report that follows a `join` as misbehaviour. That was final.

**Fix.** A relay ignores a newcomer's reports until it has sent the assignment, and `misbehaved` is not final. A report that crosses the
assignment still ends that connection, which the viewer no longer needs, and is logged.

**Test.** In `crates/relay/tests/cluster/`: `a_viewer_whose_ticket_has_lapsed_in_its_sleep_is_admitted_again`.
