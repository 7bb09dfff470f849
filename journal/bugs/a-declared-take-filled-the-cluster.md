# A take that was only declared filled the cluster

Reports: relay-7.

**How it showed.** A camera declared a base of 400 Mbit/s at 0.1 frames a second, and sent nothing. No call admitted anyone.

**Cause.** Trunks and viewers were counted at declared rates, and a guessed keyframe at ten frames however long those are. One relay's
negative room cancelled all the others'.

**Fix.** The cache measures what arrives of the base and of each level. Declared rates count up to twice that, so an honest take is
counted in full within about 0.4 s. Believing nothing without evidence admitted too many viewers at the start of a call on small relays.
So a base and a viewer's low level are believed up to twice 8K in any case, and tiles on trunks up to a tenth of the egress.
A guessed keyframe is at most 1 s of the base, and a measured one 5 s or 256 KiB. A base above 10 Mbit/s is refused. In the sum of
room, no relay counts as more than twice full.

A camera that really sends that much is [held to a share](one-call-took-the-egress-of-all.md).

**Tests.** `a_take_that_is_declared_and_never_sent_takes_no_room`, `one_huge_keyframe_does_not_hold_room_for_ever`,
`a_base_that_would_crowd_out_other_calls_is_refused`, `a_camera_that_sends_what_it_declares_is_counted_in_full`.
