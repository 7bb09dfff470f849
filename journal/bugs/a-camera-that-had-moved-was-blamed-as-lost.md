# A camera that had moved was blamed as lost

**Found by** an independent test of what a back end and its users meet (gate-7).

**How it showed.** A camera that was live throughout had a finding `lost` for all its 95 s, although its `camera.returned` was dated a second after its `camera.lost`.

**Cause.** It had [moved to relays that could not report](a-camera-that-moved-passed-for-lost.md). Minutes note a loss as they close, and late reports change no minute.

**Fix.** The page takes a loss back for the minutes after the date of `camera.returned`, and for all if that is under 2.5 s after `camera.lost`. The false `camera.lost` itself is still told.

**Test.** `a_camera_that_passed_for_lost_at_a_relay_that_could_not_report_is_blamed_only_for_its_pause`.
