//! What a sender remembers of a connection over TCP, to tell which packets were held up.

use panorelay_proto::units::Time;

/// The latest arrivals on one connection.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StreamArrivals {
    /// When the last packet arrived, and the last that followed a repair, on the receiver's clock.
    pub last_arrival: Option<Time>,
    pub repaired: Option<Time>,
    /// Whether the last packet was handed over together with the next.
    pub was_held: bool,
}
