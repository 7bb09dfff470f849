# A shared policer left one viewer too little for a keyframe

Reports: none; found when the policer test failed after a change that only moved its packets.

**How it showed.** Of two viewers of a fixed camera behind one policer of seven to nine times the base, one froze in 2 of 40 runs, and 16 runs had a gap of over 300 ms.

**Cause.** The viewer that lost packets first took its share of the policer for the policer's rate, down to twice the base. A keyframe of a second's worth then took over 500 ms.

**Fix.** A base that is late may go at three times its bitrate, whatever a policer has shown. Then none of those 40 runs has a freeze, two have a gap of over 300 ms, and the stall falls from 561 to 214 ms a minute.

**Cost.** A policer of under three times the base drops more while the base is late.

**Test.** `neither_of_two_viewers_behind_one_policer_starves_the_other`, in `crates/lab/tests/loss_recovery.rs`. That has passed without the fix since policed viewers have a longer delay, but their stall is still 380 ms a minute without it, and 240 with it.
`late_essential_data_exceeds_what_a_policer_has_left_to_it` in `crates/cc/src/sender/mod.rs` fails without it.
