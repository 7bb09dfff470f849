//! How much of the events the catalog keeps where there is an archive.

panorelay_proto::params! {
    /// What moves from the catalog to the archive.
    "events" {
        /// The oldest events move in batches of about this size, once the catalog has half as much again.
        batch_kb: usize = 32_768,
        /// A snapshot of the ledger that is larger than this, compressed, is kept in the archive.
        snapshot_kb: usize = 256,
    }
}
