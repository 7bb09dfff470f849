# `export` believed any width that a take declared

Reports: none; found while trying `export` with hostile units.

**How it showed.** A camera with small pictures declared a width of 16,384. The MP4 of its whole call was then made at that size, which takes gigabytes of memory.

**Cause.** The file has the size of its widest take, and nothing compared a take's declared width with its pictures.

**Fix.** A width of over 4,096 is believed only up to four times the resolution of the take's finest keyframe, on either axis. One thin keyframe, or a tiny tile, could still bear out any width,
so the file also has at most 256 pixels for each one that the base and the tiles have at their largest.
A take whose pictures really are that large still takes the memory that its size needs, however plain they are.

**Cost.** Keyframes are decoded once more, until one bears the width out. An 8K take of very plain pictures, or of the base alone, can give a smaller MP4 than before.

**Tests.** `a_take_of_small_pictures_is_not_believed_to_be_huge`, `a_thin_picture_does_not_bear_out_a_huge_width` and `a_wide_take_keeps_its_width_if_any_picture_bears_it_out` in `crates/media/src/export/width.rs`,
and `an_export_is_not_as_huge_as_a_take_of_small_pictures_declares` in `crates/cli/tests/cluster/serve/links.rs`.
