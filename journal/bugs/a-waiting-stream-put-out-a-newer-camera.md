# A stream that had waited for a tiler put out a newer camera

**Found by.** An independent test of the connectors and cameras (lens-6). No release had it.

**How it showed.** A second camera took the call over while the first had no tiler. When one returned, the first had the call again.

**Cause.** One time both numbered and dated the stream's next take. It was moved on during the wait to keep the date right, and so outranked whatever had begun meanwhile.

**Fix.** The take is numbered from the loss of its tiler, and the length of the wait only corrects its date.

**Test.** `a_camera_that_waits_for_a_tiler_is_reconnecting_and_then_gives_way_to_a_newer_one`.
