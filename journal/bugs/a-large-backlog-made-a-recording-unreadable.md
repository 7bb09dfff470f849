# A backlog that was larger than a spool made its recording unreadable

**Found by.** An independent test of the connectors and the pool (feed-7).

**How it showed.** With `--spool-gb 0.002`, a backlog of 18 s was recorded again every 10 s, and only as far as it fitted. The takes had over 4,000 frames of a stream of 2,100, and the export failed with "several cameras have used this number".

**Cause.** A tiler recorded the part that fitted and did not say so, and the front lent the whole again. Each loan's number was 8 higher, but no more than 56 above the take that it followed.

**Fix.** A tiler takes all of a loan or none, and says when it lacks room. The front lends at most 256 MiB, and halves that until it fits. Each loan has 64 numbers of its own, without a limit, since readers now [go by the stream's times](a-paused-tiler-swapped-two-connections.md). A front whose own spool lacks a backlog keeps offering it, and counts in `dropped` what a drain must leave.

**Test.** `a_backlog_that_is_larger_than_any_spool_is_recorded_once_and_in_order`, and `so_it_is_with_full_spools_stalls_at_an_end_and_silent_cameras`.
