# Voices stopped for 600 ms when a home was cut off

Reports: promises-9.

**How it showed.** The picture went on, but far viewers of that home lost the speakers on other relays.

**Cause.** The home still had the camera, so its viewers stayed until the camera had left and their standby had answered. A standby sent no voices.

**Fix.** A relay that finds itself cut off sends `partitioned` to those who listen to voices on it. They listen on their standby too for up to 1.6 s, unless their link carries less than six times the base.
An older viewer ignores the message. The gap is now the 180 ms of noticing, and one and a half RTTs.

**Test.** `voices_are_back_within_half_a_second_when_the_ingest_is_cut_off_from_the_other_relays`, in `crates/relay/tests/cluster/room.rs`.
