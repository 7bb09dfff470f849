# The camera stayed with a slow home

Reports: promises-2.

With an ingest that could take in a third of the bitrate, saving fell behind without end, beside three idle relays. A home counted as stuck only if it made no progress at all.

Now the camera also replaces a home when saving lags by 8 s and has kept falling behind for as long, while both homes answer and no rescue goes first. It blames the second home if the ingest has most of
what is waiting, and else the ingest. A camera whose own uplink is too thin for `--record=top` cannot tell, and so changes home for nothing: at first every 8 s, and then ever less often, down to once in five minutes.

Plain `--record` does not lag behind a slow ingest but records a lower level, as it would on a thin uplink, and stays.

Test: `the_camera_leaves_a_home_that_makes_progress_but_too_slowly`.
