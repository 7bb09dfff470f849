# A far parent was altered on disk

Reports: recording-15.

A unit whose parent was over 255 frames back read back as a keyframe, or with another parent. The live path allows 512, and records had one byte for it.

The distance now has two more bits, the highest of the track's two bytes, which no track uses. Nothing changes for other units. An earlier release refuses such a unit, since it sees an unknown track.

Test: `a_unit_keeps_a_parent_that_is_far_back`.
