# Frames were saved without their chains

Reports: recording-14.

With chains of 512 frames at 60 Mbit/s, a change of level left one frame unmade, and its children were called saved.

The ancestors of all levels shared 64 MiB, and the rest were dropped. A frame that had to carry them was never made, and only frames that had been made could count as lacking.

Each level now has its own 64 MiB, so a take may keep three times as much in a camera and in a recorder. The camera takes the next lower level if the wanted one's ancestors are gone. A frame that is
never whole, or whose chain leads through one that is gone, is given up at once and named.

Tests: `a_change_of_level_in_long_chains_saves_every_frame_with_its_chains`, `a_frame_that_is_never_whole_is_named_with_those_that_need_it_and_none_is_saved`.
