# A stream that returned to its tiler cut its camera off

**Found by.** An independent test of clients and connectors (watch-2).

**How it showed.** A tiler paused, its calls moved, and their next tiler died half a second later. Back at the first, cameras were told that a newer connection had taken over. Each had connected once.

**Cause.** By reading, there were two. The first tiler heard that its old take was superseded only when it had opened the returned stream, and made way with that stream. And a standby that had paused before its promotion backdated its take by that pause, below the take that it was to follow.

**Fix.** A refusal that comes between a newer connection's opening and its take puts nothing out. That take is refused by itself if it is outranked. A pause counts only from the moment at which a stream came to its tiler.

**Test.** `a_stream_that_has_come_back_is_not_put_out_for_the_take_that_it_left_behind` and `a_standbys_pause_before_its_promotion_does_not_backdate_its_take`. They check the two rules, since the race itself cannot be timed exactly.
