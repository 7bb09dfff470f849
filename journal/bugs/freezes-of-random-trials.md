# A few viewers froze in random trials

**Found by.** Random trials (seeds 16270109308, 16270109506 and 6270109589).

**How it showed.** In the first, one of 698 viewers on 400 kbit/s froze for 564 ms while a forwarding relay lost packets. In the last, a viewer of a full cluster froze for 521 ms. Both pass on 979a6056 and fail on 9562a908.

**Cause.** The first came back with other timing, at 569 ms, and was then traced. The edge lost half of its packets. The few parts of the base that still came excused the stall as a busy link's, although the standby answered every check.
Three such answers now end that excuse, and the gap is 454 ms. Over eight other timings the longest gaps hardly changed. The last has not been traced. Whether such freezes have become more common, or only these seeds have tipped, is not known.

**Test.** Two tests in `crates/lab/src/chaos/tests.rs` name the first and the last. `a_busy_link_is_no_excuse_while_the_edge_loses_half_and_the_standby_answers` shows the fix. The last has passed since other changes shifted its trial.

**Later.** Trial 16000000006 froze a viewer of a tour for 531 ms, after a change to cameras had shifted it. Its edge was cut off from all relays and said so, but still counted as usable. The viewer first checked its standby, and asked it only after the answer,
which took 270 ms on a far link full of tiles. An edge that says that it is cut off and late is now suspect as soon as its base is, so the standby is asked at once, and the gap is 356 ms.
`an_edge_that_is_cut_off_is_suspect_as_soon_as_its_base_is_late` shows that. The full cluster's freeze is still not traced.
