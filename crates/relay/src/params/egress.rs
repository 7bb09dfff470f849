//! The constants of the policy `egress`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How a relay shares its egress and its CPU among viewers, other relays and recordings.
    "egress" {
        /// The share of the egress limit that is planned for. The rest is for headers,
        /// retransmissions and newcomers.
        usable_share: f64 = 0.9,
        /// Voices and pointers may always take this share of it, which hardly delays a keyframe.
        least_signal_share: f64 = 0.04,
        /// Bundled voices may take this share, since the next step is to leave a speaker out. It
        /// carries those that were admitted through a failover that falls unevenly.
        least_bundle_share: f64 = 0.15,
        /// They keep this share while the bases are late: silencing so few would gain those nothing.
        late_bundle_share: f64 = 0.02,
        /// The share of the egress limit at which the relay's token bucket drains. The rest allows for
        /// threads that have yet to see what the others sent.
        paced_share: f64 = 0.97,
        /// When egress is short, tiles to other relays get at most this share of what the bases
        /// leave.
        trunk_share: f64 = 0.5,
        /// About what share of their demand viewers really use.
        spent_share: f64 = 0.75,
        /// The level cap on trunks rises only if the higher level fits this share of the usable
        /// egress, since rising costs a chain for every tile.
        raise_share: f64 = 0.85,
        /// How long a higher level must have fitted before the level cap on trunks rises.
        raise_after: TimeDelta = TimeDelta::ms(2000),
        /// Each priority may fill the relay's queue by this much more than the one below it. The
        /// highest must leave room in the network card's own queue.
        depth_step: TimeDelta = TimeDelta::ms(4),
        /// A relay that needs this long to send one keyframe of the base is so small that its own
        /// viewers go before the relays that only stand by.
        small_keyframe_time: TimeDelta = TimeDelta::ms(30),
        /// The longest that the queue is taken to be, whatever has been sent regardless of it. The
        /// network card has dropped the rest.
        max_depth: TimeDelta = TimeDelta::ms(100),
        /// The largest share of the egress that bases leave to what the recorder's QUIC sends
        /// regardless of the queue.
        unpaced_share: f64 = 0.1,
        /// Beyond that share, the recorder's socket sends only while the network card's queue is
        /// shorter than this. It is above all that the bases fill.
        socket_depth: TimeDelta = TimeDelta::ms(40),
        /// Viewers use less than their caps, so the caps may add up to this many times a shard's
        /// budget.
        max_overbooking: f64 = 1.5,
        /// The share of a shard's budget that overbooking aims to use.
        overbooking_target: f64 = 0.92,
        /// How fast overbooking moves towards `overbooking_target`, at each tick.
        overbooking_gain: f64 = 0.15,
        /// A shard sheds tiles above this share of its core.
        shed_above_cpu: f64 = 0.92,
        /// Even then it sheds only while its bursts are this late on average. At half of that it takes
        /// tiles back.
        shed_after: TimeDelta = TimeDelta::ms(20),
        /// A shard that is no longer late gives tiles back in steps, each larger by this share of the first.
        raise_growth: f64 = 0.3,
        /// A shard sends fewer and larger bursts above this share of its core.
        widen_above_cpu: f64 = 0.78,
        /// The gap between a viewer's bursts that steady heads then get, and turning heads above
        /// `shed_above_cpu`. It allows a burst for every third report.
        gap: TimeDelta = TimeDelta::ms(45),
        /// The gap for steady heads above `shed_above_cpu`. It allows a burst for every fifth report.
        /// A longer one would look like a failure to the viewer.
        max_gap: TimeDelta = TimeDelta::ms(78),
    }
}
