# An MP4 did not say that it was narrowed

**Found by.** An independent test of a whole site (site-10).

**How it showed.** A 4K camera was tiled 576 wide for want of CPU. Its MP4 was 3840 wide, and had no note on that.

**Cause.** A take declares its full width, and an export scales every tile to that. The size of a tile shows nothing, since plain ones are coded small anyway.

**Fix.** Each frame that is narrowed notes its width, and the export names each such stretch with its least width. The detail is still lost: a narrowed call is not moved to a tiler that has room, and its stream is not recorded again.

**Cost.** Nine bytes in each narrowed frame.

**Test.** `each_narrowed_stretch_is_named_with_its_least_width`.
