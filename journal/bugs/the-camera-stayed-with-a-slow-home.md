# The camera stayed with a slow home

Reports: promises-2.

With an ingest that could take in a third of the bitrate, saving fell behind without end, beside three idle relays. A home counted as stuck only if it made no progress at all.

Now the camera also replaces a home when saving lags by 8 s and has kept falling behind for as long, while both homes answer and no rescue goes first. It blames the second home if the ingest has most of
what is waiting, and else the ingest. A camera whose own uplink is too thin for `--record=top` cannot tell, and so changes home for nothing: at first after 8 s, and then ever less often, down to once in five minutes.

Plain `--record` does not lag behind a slow ingest but records a lower level, as it would on a thin uplink. Only another path can tell the two apart, so after 15 s below the top level the homes change places. The level
that it had is then all that the camera hopes for, until it has had a better one: a steady uplink is tried once, and a worse path is left again. That costs the viewers of each such take one change of ingest. It is not tried on an
uplink of a few times the base, where it could hold up the base, and no third relay is tried.

Tests: `the_camera_leaves_a_home_that_makes_progress_but_too_slowly`, `a_camera_that_records_a_lower_level_tries_another_ingest`,
`a_recording_that_a_slow_ingest_holds_to_a_lower_level_gets_the_top_one_back`, `an_uplink_that_is_itself_too_thin_has_its_ingest_changed_once_at_most`.
