# An MP4 lost its URL when its recording grew, and had no date

Found by an independent test that followed the guides as a new user, among its small slips.

**How it showed.** An MP4 is kept for a day, but its URL got 404 once the recording had grown and was exported again. Photo libraries sorted each export by the day of its download.

**Cause.** A relay kept one job for each recording, and a new one removed the folder of the last. No date was given to ffmpeg.

**Fix.** Finished jobs stay for their day, or until their recording is deleted. That costs the disk one file for each time that a grown recording is exported. `creation_time` is when the first exported take began.

**Test.** `an_mp4_has_its_recordings_date_and_keeps_its_url_when_that_grows`.
