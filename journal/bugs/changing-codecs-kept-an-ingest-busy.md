# Changing codecs kept an ingest busy

Reports: none; found by reading.

**How it showed.** After 20,000 tiny pictures, each packet of sound in another codec made the ingest go through them all. It keeps up to 400,000, and does so before any cores are set aside for the call.
Pictures without a keyframe, each a second later than the last, did the same.

**Cause.** Forgetting a few pieces looked at all that were kept.

**Fix.** A change of codec looks only as far back as the oldest piece of its kind, which it then forgets. Tidying waits until a hundredth of what is kept is new. It costs an honest camera nothing.

**Tests.** `a_codec_that_changes_with_every_packet_takes_bounded_work`, `pictures_that_can_never_be_forgotten_take_bounded_work`.
