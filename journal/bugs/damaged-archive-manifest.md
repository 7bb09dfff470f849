# One damaged manifest made a whole call unreadable

Reports: archive-17.

One file among the manifests that did not parse, even a `.DS_Store`, failed the whole listing, and the archive counted as down for every take.

Now other names are ignored, and a manifest that fails the checksum in its name is skipped. Its name still shows that the take was deleted or went on. A take with no good manifest anywhere is named in the
listing, which then counts as possibly short. `GET /api/recordings` says that as `may_be_short`.

Test: `a_damaged_or_stray_file_among_the_manifests_spoils_no_other`, in `crates/storage/src/recording/archive/tests.rs`.
