# Frames that two disks hold are never confirmed, so a replay lacks them, and `publish` blames the catalog

**Found by.** an independent test of the recording core (takes-2).

**How it showed.** Frames that two disks hold are never confirmed, so a replay lacks them, and `publish` blames the catalog.

**What it takes.** One of two zones is down when a call ends, and there is no archive.

**Cause.** Frames that lacked a second zone were left out of the commit, and only the camera asked again. Once it had gone nobody confirmed them, although repair gave them their second zone.

**Fix.** A home keeps the proven receipts and the end that its camera last sent, and commits them once its comparison of the take shows a second zone. That also works after the take has been sealed. They are in memory only, so if both homes restart first, the call's next `publish` still has to bring them from its spool (`known_issue_frames_of_a_zones_outage_wait_for_their_camera_if_both_homes_restart`). `publish` no longer blames the catalog alone.

**Test.** `frames_of_a_zones_outage_are_confirmed_when_it_returns_though_the_camera_has_gone`.
