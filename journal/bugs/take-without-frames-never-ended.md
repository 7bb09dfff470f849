# A take without frames never ended

Reports: archive-11.

**How it showed.** A crash in a take's first moments, or on a full disk, left a manifest and no frames. `fetch` and `export` of the
whole call then failed for good, and nothing expired.

**Cause.** A relay named itself a holder when it began to write a frame, so two holders with nothing passed for two lost disks. A relay
with no frame talked to no other, and so could not end the take.

**Fix.** A relay is a holder once it has synced a frame. The last homes of an open take compare notes even if they hold nothing, and
end it if one of them never was a holder. A take whose homes answer, and have not heard its camera for two minutes, no longer stops expiry.

**Cost.** Other relays learn of a holder one sync later, so [a lost disk is told otherwise](refilled-homes-vouched-for-a-takes-end.md). An empty take that
names both homes as holders, as caaae12 could leave it, is taken for empty if a home has its own manifest of it, and that has no saved frame and no other holder.

**Tests.** `a_take_that_crashed_before_its_first_frame_is_whole_and_is_ended`, `an_empty_take_from_before_the_upgrade_fails_no_read`, and for the other side
`a_take_whose_homes_have_both_lost_their_disks_is_not_ended_as_empty`.
