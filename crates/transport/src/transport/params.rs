//! The transport's settings.

use panorelay_proto::units::TimeDelta;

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
        /// Once a crowded shard has read for this long in one tick, what other relays ask waits until its media is done.
        defer_after: TimeDelta = TimeDelta::ms(4),
        /// What was deferred then gets as long again, or this many times what the rest of the tick took. With only half,
        /// a rush's requests were answered so late that they were asked again. See journal/a-prompt-home.md.
        deferred_share: f64 = 2.0,
        /// It never gets more than this, since a camera leaves a home whose answer is 30 ms late.
        max_catch_up: TimeDelta = TimeDelta::ms(25),
        /// A shard that so many relays have dialled in one tick defers the rest, as a crowded one does. When a large
        /// call begins or gets a new home, all dial before any link has opened.
        dials_a_tick: usize = 8,
    }
}

impl Params {
    /// How long a tick has for what was deferred, if the `rest` of it took this long.
    pub fn time_to_catch_up(&self, rest: TimeDelta) -> TimeDelta {
        self.defer_after.max((rest * self.deferred_share).min(self.max_catch_up))
    }
}
