# Nothing could be deleted from a full archive, and no relay could start

Reports: archive-9.

Each retry of a take's first upload wrote another manifest, until no byte was free. A deletion then had no room for its tombstone, and a starting relay failed its probe.

Now an open take's manifest is stored once, and frames leave a folder 1 MiB free. If a tombstone does not fit, the take's frames are removed first. A full archive counts as down, so a relay starts.

Tests: `crates/storage/src/recording/archive/bad_disk.rs`, and `retries_of_a_takes_first_upload_store_one_manifest` in `crates/storage/src/recording/archive/tests.rs`.
