# Relays dropped frames for a folder on another relay's disk

Reports: archive-2.

Relay 0's machine exported the archive's folder. Relay 0 kept its replicas, the others dropped theirs, and all 270 saved frames went with that one disk.

Each relay decided alone, by comparing devices, and told nobody.

Now a relay that finds the folder on any disk of its own machine signs in as `relays/ID.own-disk`, and no relay drops frames while such a mark is there, even after that relay has left.
Listings count such an archive as one copy at most. A folder on a second local disk now needs `--trust-archive-disk`. [Shares and tmpfs](archive-in-memory.md) were mended later.

Tests: `a_folder_on_one_relays_disk_is_no_replica_for_any` in `crates/recorder/tests/recording/doubt.rs`, and `every_relay_learns_on_whose_disk_a_folder_is` in `crates/storage/src/recording/archive/tests.rs`.
