# Takes are read in the order of the camera's clock

Reports: none; found by a tester of the operator's tools. The repeated `--take` was a tester's lead. **Open: two fixes were tried, and undone.**

**How it showed.** A camera's clock was set back between two takes. `export` put the second first, without a remark, and so did `list`, `fetch` and `serve`. No frame is lost.

**Cause.** Takes go by their numbers, which are the camera's dates.

| Tried | Result |
|---|---|
| Order them by when relays first saw them, as expiry does | Relays whose calendars differ put a good camera's takes out of order. Random trials 46 and 78 failed, and the rest of a drained call came after the take of its camera's next ingest |
| Keep the numbers' order unless one relay has seen both takes, and every other sighting agrees | Trial 46 passed and 78 still failed. Three relays restart in it, and the simulator keeps no calendar across that |

Both would also misplace two takes that begin in one outage, if the later gets through first. That takes no wrong clock at all, and leaves the same sightings as a camera that was set back.
Only the camera could tell them apart, and one that restarts remembers nothing.

**What was kept.** Takes that `--take` names are read in the order given. One that was named twice, and so read twice, is read once.

**Tests.** `known_issue_takes_are_read_out_of_order_if_the_cameras_clock_is_set_back_between_them`. Against those fixes: `relays_calendars_that_differ_or_are_set_back_put_no_takes_out_of_order` and
`a_visits_takes_are_in_order_although_relays_saw_the_later_one_first`. For `--take`: `list_and_expire_fail_while_the_archive_is_down_and_a_take_that_is_named_twice_is_read_once`.
