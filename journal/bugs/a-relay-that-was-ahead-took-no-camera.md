# A relay whose calendar was ahead took no camera

Reports: none; found by a tester of [the fix for slow calendars](a-slow-calendar-dated-tickets-early.md).

**How it showed.** One relay of three was 11 minutes ahead, the cameras' tokens had expired, and another relay was killed. All six cameras stayed with one home, and gave up about 450 frames each.

**Cause.** A ticket lasts ten minutes, so to that relay all had expired. It was no home of any call, and had heard no other's calendar.

**Fix.** A camera's ticket is good for a day beyond its date, which covers a wrong time zone too. It is still for one take, and a revocation or the removal of its key still ends it.
At first the lock and the rulings in it lasted as long. Another tester showed that a camera which woke hours later then locked its call again, so they now lapse with the ticket's date.

**Cost.** A camera whose token has expired can return to its take for a day, where it had ten minutes. It could always stay for as long as it liked.

**What is left.** A relay that is further ahead (`known_issue_a_relay_whose_calendar_is_days_ahead_takes_no_camera_whose_token_has_expired`), and viewers, whose tickets still last ten minutes. A relay that is alone cannot tell that from a ticket that has lapsed.

**Tests.** `a_cameras_ticket_outlasts_its_date_but_the_decisions_in_it_do_not` and `a_relay_whose_calendar_is_hours_ahead_takes_a_camera_whose_token_has_expired`.
