# Frames that two disks hold are never confirmed, so a replay lacks them, and `publish` blames the catalog

**Found by.** an independent test of the recording core (takes-2). It is open.

**How it showed.** Frames that two disks hold are never confirmed, so a replay lacks them, and `publish` blames the catalog.

**What it takes.** One of two zones is down when a call ends, and there is no archive.

**Cause.** The test read the code of a322ce73, and points to `crates/recorder/src/inbound/cameras.rs:122`, `crates/relay/src/replay/recordings.rs:71`.

**Fix.** None has been tried.

**Test.** `known_issue_frames_of_a_zones_outage_are_never_confirmed`, which is expected to fail.
