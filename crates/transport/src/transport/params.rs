//! The transport's settings.

panorelay_proto::params! {
    /// How QUIC packets are handled.
    "transport" {
        /// Whether datagrams bypass quinn. With `false`, unmodified quinn handles every packet, at
        /// a higher cost in CPU. Peers need not agree: both speak standard QUIC.
        fast_path: bool = true,
        /// The largest UDP payload that relays probe for between each other. It fills a jumbo frame
        /// of 9,000 bytes, which most data centres carry. Other paths settle on what they can take.
        relay_packet_bytes: u16 = 8952,
        /// Whether the kernel may hand over several packets of one sender in one piece (UDP GRO). `bench`
        /// turns it off in the relays of a crowd, whose viewers share the load driver's sockets.
        receive_offload: bool = true,
    }
}
