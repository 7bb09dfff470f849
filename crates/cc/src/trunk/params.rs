//! The constants of trunks.

use panorelay_proto::unit::Frame;
use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How units are queued from a camera to a relay, and between relays.
    "trunk" {
        /// A live unit that has waited this long is dropped: it is of no use to any viewer, even as
        /// part of a chain.
        live_timeout: TimeDelta = TimeDelta::ms(1500),
        /// A trunk that was held back by its relay's egress tries again after this long.
        retry_interval: TimeDelta = TimeDelta::ms(2),
        /// Until its first feedback a trunk sends only as many tiles as its guessed bandwidth
        /// carries in this long.
        initial_window: TimeDelta = TimeDelta::ms(100),
        /// The most that the bandwidth estimate may exceed its recent peak by. A relay that wakes
        /// from a pause reads all its packets at once, which looks like unlimited bandwidth.
        max_growth: f64 = 1.5,
        /// How often the recent peak of the bandwidth estimate is revised.
        peak_interval: TimeDelta = TimeDelta::ms(200),
        /// What the recent peak of the bandwidth estimate is multiplied by at each revision.
        peak_decay: f64 = 0.7,
        /// A base unit that is late by at most this many frames is queued ahead of newer ones. An
        /// older one is part of a chain.
        reorder_frames: Frame = 32,
        /// Tiles wait while any of the base is unconfirmed for this much longer than an RTT.
        overdue_after: TimeDelta = TimeDelta::ms(100),
        /// On a path that loses this share of its packets at random, retransmissions of the base are repeated.
        repeat_loss: f64 = 0.03,
        /// How many times they are repeated.
        repeats: u32 = 2,
        /// Maximum delay between receiving a packet and sending feedback for it.
        feedback_delay: TimeDelta = TimeDelta::ms(10),
        /// How many of a tile's newest units may still be waiting for a parent that is on its way.
        recent_units: usize = 4,
        /// A track that starts on a trunk starts with every frame of this much of the past, which
        /// viewers' jitter buffers can still use.
        replay: TimeDelta = TimeDelta::ms(250),
        /// A queued base unit is dropped for a keyframe that was captured this much later.
        old_chain: TimeDelta = TimeDelta::ms(1000),
    }
}
