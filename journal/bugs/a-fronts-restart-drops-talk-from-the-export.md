# A front's restart drops saved talk from the export

**Found by.** an independent test of voices, tours and WebSockets (clients-11). It is open.

**Severity:** medium to high. Talk that a running tiler took under the mark *Recording* is not in the MP4. The note says only that speech "that reached no publisher or ingest" is left out.

**It takes:** one fault. A front crashes and is started again, as its unit does, and its camera is away for a while.

**Promises:** P28, P191, P46, P513.

**What happened:** the camera was away for 8 s, the mark stood throughout, and 8.4 s of talk are missing. If the front stays down (`--stays-down`), the export has all of it beside a still. So the front's recovery is what removes it.

**Repeated** in 4 of 4 runs.

**Cause,** by reading: the restarted front records a backlog of five frames, which overlaps the end of the tiler's take. That take's stills, which carry the voices, yield to it. `begin` (`crates/media/src/export/mod.rs:195`) then makes no still for them, since the takes overlap, and the next take's `set_len` (`:201`) cuts their sound off.

**Test.** `known_issue_a_fronts_restart_drops_talk_from_the_export`, which is expected to fail.
