# On phones, tiles outside the view outshine the focus too often

Reports: freeze-8, promises-8.

**This is still open, and no fix has been tried.**

**How it showed.** On `phones.toml` about 2% of still frames, and up to 4%, have a sharper tile outside the view than in the focus. The guard allows 1%. Nobody sees that tile.

**Cause.** A narrow view's focus reaches its edge, so a tile in it is often late or just being entered, while those outside always get the low level at least.

**A lead.** Sending nothing outside a narrow view at rest halved the misses in a prototype, and cost turns.

**Test.** `known_issue_on_phones_tiles_outside_the_view_outshine_the_focus_in_over_one_frame_of_a_hundred`, which is expected to fail.
