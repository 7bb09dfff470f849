//! The transport's settings.

panorelay_proto::params! {
    /// How QUIC packets are handled.
    "transport" {
        /// Whether datagrams bypass quinn. With `false`, unmodified quinn handles every packet, at
        /// a higher cost in CPU. Peers need not agree: both speak standard QUIC.
        fast_path: bool = true,
    }
}
