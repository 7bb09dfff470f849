# A camera that sent no frames filled memory and disks

Reports: recording-7.

**How it showed.** 600 takes, each with 16,384 runs of saved frames, took 250 MB of memory and as much disk on several relays, whatever
`--recordings-gb` said.

**Cause.** Only the number of takes had a limit, which all calls shared. Manifests were written however full the disk was.

**Fix.** At each relay a call may begin a take each second after the first 256, add ten runs a second after the first 4,096, and have an eighth
of all takes. A manifest with more runs is not refused but cut short, with `settled`, so it lags and calls no saved frame unsaved. On a disk that is full even beyond
what frames may use, a manifest waits in memory, and is written before the take's next frame.

**Cost.** A call with 65,536 takes on one relay must have some deleted. A patient camera can still make a relay keep that many.

**Tests.** `a_camera_that_sends_no_frames_makes_relays_keep_little`, `one_call_gets_only_its_share_of_the_takes` and
`manifests_keep_within_the_limit_and_are_written_once_there_is_room`.
