# Participants of a far region are never listed

**Found by.** an independent test of far regions and power cuts (regions-4). It is open.

**A short answer, aloud, without end. Plain use,** with about 250 ms or more between two regions. P261.

At 260 ms each region's API listed only its own viewer, with `silent_relays` 3, in all of ten tries. All relays were well. No relay can give the whole list. It repeated 2 times of 2, and at 280 ms. The control, at 100 ms, had both.

**Cause.** `crates/server/src/cluster.rs:34` gives a new connection and its request 1 s, which take four round trips. `status` allows 2 s for that very reason. By the code, a far ingest's camera is called silent too (line 185).

**An untried fix.** Allow 2 s or more, or keep the connections.

**Test.** `known_issue_participants_of_a_far_region_are_never_listed`, which is expected to fail.
