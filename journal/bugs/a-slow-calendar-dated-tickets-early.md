# A ticket from a relay whose calendar was behind kept a camera from failing over

Reports: t-core-6, found by a tester of recording under faults.

**How it showed.** One relay of three was 11 minutes behind, the cameras' tokens had expired, and that relay was killed. 2 cameras of 6 found no new second home and saved nothing for up to 139 s.
If both homes were lost meanwhile, every relay refused the camera for good. Viewers' tickets were dated in the same way.

**Cause.** A ticket expired ten minutes after its issuer's calendar, and a client keeps only its latest. So one that had expired everywhere else replaced a good one.

**Fix.** Relays tell each other their calendars in `load`. One that is over a minute behind the lower median of those it has heard in the last hour dates its tickets by that (`relay/src/calendars.rs`).
A camera, or a newcomer who waits, gets a new ticket as soon as its last turns out to have been dated early. And no ticket expires sooner than the one that its bearer showed or was last given.
Clients are unchanged, so it holds for viewers, cameras and their recorders alike, of any release. No relay refuses anything by another's calendar.

**Cost.** 24 bytes in each `load`. A relay that has heard only one other, whose calendar is ahead, issues tickets that last that much longer, as that other always did, and renewal no longer shortens them.
Whoever a slow relay admits on a token that has just expired can now move to the others, where it could only stay at that relay.

**What is left.** A relay that has heard no upgraded one in the last hour has only its own calendar, and a newcomer has no better ticket to keep
(`known_issue_a_relay_that_has_heard_no_other_dates_tickets_by_a_calendar_that_is_behind`). No fix was built, since none is known to be possible: that relay has the same bits as one whose calendar is right,
11 minutes earlier, and that one's tickets must have expired by now. To take a client's word for the date would let it choose how long its ticket lasts, and to admit nobody would end calls beyond every cut.

**Tests.** `relay/tests/cluster/slow_calendars.rs`, and the one in `relay/src/calendars.rs`.
