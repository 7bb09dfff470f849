# A clean stop of `publish` dropped the pictures of a pipe that waited for their sound

**Found by.** An independent test of the connectors and cameras (lens-4).

**How it showed.** A pipe of fragmented MP4 stalled within a fragment, and `publish --record` got SIGTERM. It exited with 0, and 26 of 388 pictures were missing.

**Cause.** A stop ended the take with the newest picture that had been timed. Those that waited for their sound had not been, and a log's last moment is not recorded as a backlog. The same held for pieces that waited for the clock.

**Fix.** The thread that reads a stream lets go of its waiting pieces while it is blocked in a read, and a stop first adds them all to the log. Ending the read instead would have made a picture of whatever had come of the next one. Recording them as a backlog would have made most clean stops say that the recording breaks off.

A stop still does not wait for the few pictures that are inside ffmpeg, nor release anything into a log that is full, as that of a file which is piped far faster than it plays is.

**Test.** `a_stop_records_the_pictures_of_a_fragment_whose_sound_has_yet_to_come`.
