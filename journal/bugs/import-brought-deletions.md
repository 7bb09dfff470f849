# An import brought another cluster's deletions, and then undid them

- **Found by** an independent test of the operator's tools (tools-7), and one of its first fix (fixes-3).
- **How it showed.** Another cluster had expired its copy of our take. A relay on its folder then erased ours from three disks. After the first fix, logs that were copied in by hand still did. And a deleted recording came back if a folder that had missed the deletion was imported first.
- **Cause.** A tombstone named no cluster. The first fix set aside a foreign folder's tombstones of all takes that had records, also those that the same import had just entered.
- **Fix.** [A tombstone names its cluster and its date, and the catalog judges any foreign one.](../foreign-tombstones.md)
- **Test.** The three on tombstones in `crates/cli/tests/cluster/api/imports.rs`, `crates/catalog/tests/catalog/importing.rs` and `crates/storage/src/recording/tests/tombstones.rs`.
