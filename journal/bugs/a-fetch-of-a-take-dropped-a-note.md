# A fetch of a take dropped a note in silence

**Found by** an independent test of administration (admin-4).

**How it showed.** The archive had lost a note's manifest. `fetch` failed, but with `--take` or `--partial` it succeeded without the note, and said nothing.

**Cause.** Those options ignored any doubt about the notebook's listing.

**Fix.** A damaged note on a take that is read fails the fetch. Any other doubt is a warning with `--take`, and every doubt is one with `--partial`.

**Test.** `a_fetch_of_a_take_fails_if_the_archive_has_lost_the_manifests_of_its_note`, in `crates/cli/tests/cluster/api/notes/restores.rs`.
