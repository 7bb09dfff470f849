# Voices took a thin link from the base

Reports: promises-5.

**How it showed.** On links of 2.5 times the base, four voices froze four viewers in five, again and again.

**Cause.** Signals go outside congestion control, and nothing held them back. Nor did anything hold back the list of participants, which is several kilobytes each time someone joins.

**Fix.** A feed says what its link carries beyond twice the base, and `signals.rs` fits a call's signals into that. The redundant packets go first, then pointers, then the voices that began last,
and the guide's last of all. A newcomer's base goes first until its link has been measured. On a link with little to spare the list is sent less often.

**Cost.** On that link one or two of the four voices are heard. Below about twice the base and 50 kbit/s none is. A viewer whose link is near such a step hears its last voice come and go.

**Tests.** `four_voices_leave_the_base_its_room_on_links_of_two_and_a_half_bases` in `crates/lab/tests/freezes.rs`, and the test in `crates/relay/src/signals.rs`.
