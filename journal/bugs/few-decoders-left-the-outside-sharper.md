# With too few decoders for the focus, tiles outside the view were the sharper

Reports: none; found while trying to break the order of sacrifice.

**How it showed.** Viewers with four decoders and a view of 90 degrees kept the `sacrifice` guard in 61 to 75% of frames, and with six in 97.7%.

**Cause.** The planner drops the tiles that have no decoder before it compares the focus with the outside. So it did not see that part of the focus was bare, and went on prefetching.

**Fix.** Nothing is prefetched while a resting focus has a tile without a decoder. Those runs now keep the guard in 99.05 to 99.5% of frames. As many turns are in time as before.

**Test.** `a_device_with_too_few_decoders_for_its_focus_gets_no_tiles_outside_the_view` in `crates/lab/tests/freezes/sacrifice.rs`.
