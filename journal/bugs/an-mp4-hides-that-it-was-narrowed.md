# An MP4 has the camera's width, and does not say which stretches were tiled narrower

**Found by.** an independent test of an integration by the guides (site-10). It is open.

**How it showed.** An MP4 has the camera's width, and does not say which stretches were tiled narrower.

**What it takes.** A tiler was short of CPU.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** `known_issue_an_mp4_hides_that_it_was_narrowed`, which is expected to fail.
