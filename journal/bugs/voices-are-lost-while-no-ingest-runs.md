# Voices are lost while no ingest runs

**Found by.** An independent test of the known issues (known-17).

**How it showed.** None of 200 packets was recorded while the ingest was down, though the mark said *Recording*.

**Cause.** Voices are recorded in a camera's frames, and relays keep them for only 2 s.

**Fix.** Still open. [Giving any next take the relays' last 3 s was tried](a-drain-lost-speech.md), and made later talk 2 s late and brought deleted talk back. A longer gap needs frames of its own, which only a take that relays record themselves would give.

**Test.** `known_issue_what_is_said_while_no_ingest_runs_is_not_recorded`.

**Since then** this has been [settled](../voices-without-a-camera.md), and its tests are in `relay/tests/cluster/recorded_talk.rs`.
