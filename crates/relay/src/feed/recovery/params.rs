//! The constants of getting the base through loss, and of starting a feed.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How a relay keeps a viewer's picture from freezing when the base is lost or late.
    "recovery" {
        /// The RTT beyond which the picture freezes if a retransmission of the base is lost too.
        long_rtt: TimeDelta = TimeDelta::ms(90),
        /// The time between two copies of a retransmission, so that one run of losses spares one.
        copy_gap: TimeDelta = TimeDelta::ms(30),
        /// How long tiles pause for a retransmission of the base that meets an overflow or failed before.
        tile_pause: TimeDelta = TimeDelta::ms(100),
        /// A starting viewer is in recovery if a retransmitted frame would be this late.
        late: TimeDelta = TimeDelta::ms(120),
        /// Tiles pause in a recovery from this lateness on. Resuming them costs an RTT and their chains.
        critical: TimeDelta = TimeDelta::ms(200),
        /// The rate that a feed starts at when nothing is known of the link, in multiples of the base.
        initial_rate: f64 = 4.0,
        /// The lowest rate that a feed starts at or backs off to, in multiples of the base.
        min_rate: f64 = 2.0,
        /// The highest rate from before a pause that is believed, in multiples of the base.
        max_stale_rate: f64 = 9.0,
    }
}
