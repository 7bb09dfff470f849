# A paused tiler swapped two connections in the export

**Found by.** An independent test of suspected losses (leads-1).

**How it showed.** A camera dialled three times in 2 s while a tiler was paused. The export succeeded with pictures 0-119, 150-179 and 120-149.

**Cause.** A tiler numbers a take when it comes to read it, and takes were read in the order of their numbers.

**Fix.** The front already gave each connection its place in the stream's time, and every manifest has that. A listing now exchanges the ranks of one stream's takes to follow it. Nothing stored changes, so recordings of 0.5 are put right too.

**Test.** `a_streams_takes_go_in_its_order_although_a_tiler_has_numbered_an_earlier_connection_later`.
