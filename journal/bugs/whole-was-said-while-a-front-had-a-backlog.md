# `whole` was said while a front had a backlog

**Found by.** The browser's test of *Go live*, which was then changed to wait, and an independent test of suspected losses (leads-4).

**How it showed.** A tiler died with unsaved frames, and the call was closed. The API said `whole` before and after an export that succeeded with a hole of 2 s. A later export had those pictures.

**Cause.** Every growing recording counted as whole, also one that grew in its middle, and `export` did not ask about spools.

**Fix.** A recording of which a spool has more is whole only while its camera is live and its stream has no hole. `export` and `fetch` fail at a hole that a spool is still adding to. *Go live*'s test again drains nothing, and exports as soon as the API says `whole`.

**Test.** `a_recording_is_neither_whole_nor_exported_while_a_front_has_its_middle`.
