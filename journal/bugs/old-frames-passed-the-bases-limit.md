# Old frames got past the base's limit

Reports: none; found while mending relay-9.

**How it showed.** A camera that numbered one tiny frame far ahead could send any amount of base just behind it, and relays passed that on at the highest priority.

**Cause.** Frames too old to show were taken for a recording's backlog, and not charged. But the cache took them.

**Fix.** Old frames that the cache takes have a limit of their own. Beyond it they are only recorded, so a true backlog loses nothing.

**Test.** `old_frames_do_not_get_the_base_past_its_limit`.
