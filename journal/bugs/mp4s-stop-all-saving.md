# Exported MP4s fill the relays' disks, and saving stops for up to a day

**Found by.** an independent test of what a back end relies on (bills-3).

**How it showed.** Exported MP4s fill the relays' disks, and saving stops for up to a day.

**What it takes.** The disks are sized for an archive.

**Cause.** Nothing bounded the bytes that exports kept, and their folder is among the recordings.

**Fix.** MP4s leave as much of the disk free as they take, or else 1 GiB, beyond the recorder's reserve. The disk is looked at four times a second. An export that would leave less fails, and says why. If recordings then take half of what was left, the oldest MP4s are removed.

Removing old MP4s for a new one was rejected, since one customer's exports would end the links of the others. The cost is that an export on a nearly full disk needs twice its room.

**Test.** `mp4s_leave_room_for_recordings_and_give_way_to_them`.
