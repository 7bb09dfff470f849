# A take counted as short of a copy for good

**Found by** the second run of [3,000 calls through a zone's loss of power](../many-calls.md#after-a-zones-loss-of-power).

**How it showed.** For the last minute of the run, which ended 150 s after the calls, `status` said that 17 takes lacked a copy of 184 frames. No frame was lost.

**Cause.** The relays were started again, and the catalog was compared with their disks. In the eleven records that were still short, one and the same relay was listed without the take's last 10 to 12 frames, and had them.
Two of its requests to etcd had timed out just as the calls ended. The audit prompted only the holders of those frames, and they found nothing to copy.

**Why that relay's last report was missing is not known.** Reading the code of reports and of timeouts showed no way to lose one. It may also be that the frames reached it only after the restart, in which case this fix does not help.

**Fix.** When a short take has no writer and its record has stood still for 9 s, the audit also asks the holders that are listed without those frames to report again.

**Test.** `a_holder_whose_last_frames_the_record_lacks_is_asked_to_report_again`, in `crates/catalog/tests/catalog/auditing.rs`.
