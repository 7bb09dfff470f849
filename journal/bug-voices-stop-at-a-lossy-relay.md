# Voices stop at a relay that loses half of what it sends

Reports: none; found by the outside check.

**This is still open.**

**How it showed.** A listener went without a voice for 879 ms. In `sim` every run has a gap of one to four seconds.

**Cause.** Repairs keep the picture going, so the viewer stays. By reading, its relay takes the loss for a link with no room beside the base, and leaves the voices out.

**Tried.** A viewer that sees heavy, scattered loss listened on its standby too, as it does when its edge is cut off. No run of 16 came under 500 ms, and only two when it did so even on a link that it took for thin,
which the loss makes it seem. Why the standby's voices came so late was not found. Leaving such a relay altogether has not been tried.

**Test.** `known_issue_voices_stop_at_a_relay_that_loses_half_of_what_it_sends`, in `crates/lab/tests/freezes/voices.rs`, is expected to fail.
