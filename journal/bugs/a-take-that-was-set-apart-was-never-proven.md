# A take that was set apart was never proven

Reports: none; found while attacking [the archive's places apart](a-later-camera-reached-the-archive-first.md).

**How it showed.** A take was made and archived while two relays were away. Long after they were back, `fetch` and `export` of its call from the archive alone failed and asked for `--camera`, though there was no rival.

**Cause.** A holder stopped seeking a proof once it had dropped its frames, and a proof that came after the last manifest was not stored.

**Fix.** Whoever has held such a take looks after it until the archive has its proof, or a rival is known. The manifest's `has_late_proof` says that it has.

**Cost.** One more manifest in the archive for each such take.

**Tests.** `a_take_that_was_archived_and_dropped_while_two_relays_were_down_is_proven_when_they_return`, and on the store `a_late_proof_of_an_open_take_is_stored`.
