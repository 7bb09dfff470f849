# A guide's stay ended at a change of relay

**Found by** an independent test of embedding in a site (site-3).

**How it showed.** A guide whose page takes no video was in a call for 49 s, and had one stay of 5 s that was `timed_out`.

**Cause.** A relay counted a session that had ever been a standby only while it had a feed, and such a page has none.

**Fix.** The meter notes the viewer's own word: `standby` makes the session a standby, and `switched` makes it the edge.

**Test.** `a_viewer_that_takes_no_video_is_counted_at_the_relay_that_it_has_turned_to`, in `crates/relay/tests/cluster/meters.rs`.
