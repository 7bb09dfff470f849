# `serve` deleted a recording that was still being made

Reports: archive-7.

**How it showed.** With `panorelay publish --record` as the camera, `DELETE` erased the running take. An MP4 made in mid-call was
served as the whole for a day.

**Cause.** The API asked only its own ingest whether a camera runs, and knew an export by its takes' numbers alone.

**Fix.** It goes by [the relays' stamps](recording-expired-by-the-cameras-date.md). A take that has not ended is exported once its camera has been gone for
5 s, and deleted once it has for two minutes, after which relays end it. An export is known by how far its takes had settled too.

**Cost.** After a crash, *Delete* is refused for two minutes.

**Test.** `a_recording_that_another_camera_is_making_is_not_deleted_and_no_mp4_is_kept_of_its_start`.
