# Jittery timestamps chopped the sound

Reports: none; found while pushing odd streams at the fix of ingest-3.

**How it showed.** A camera that stamps sound as its encoder gives it out, up to 60 or 80 ms late, was recorded with gaps and with stretches an octave too high.

**Cause.** `input/soundtrack.rs` judged each packet alone. One that was 25 ms late followed a gap, and the next, which was on time, overlapped it and was squeezed to half its length.

**Fix.** It watches the last 0.3 s of timestamps. A gap must exceed their jitter, an overlap must show in all of them, and a drift is taken from their mean.
The cost: a true overlap of 25 to 100 ms is made good 0.3 s later. A single late packet in a steady stream is still taken for a gap.

**Test.** `sound_whose_timestamps_jitter_is_not_chopped`, in `crates/media/tests/inputs/pushed.rs`.
