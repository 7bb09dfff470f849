//! The constants of the policy `egress`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How a relay shares its egress and its CPU among viewers, other relays and recordings.
    "egress" {
        /// The share of the egress limit that is planned for. The rest is for headers,
        /// retransmissions and newcomers.
        usable_share: f64 = 0.9,
        /// The share of the egress limit that bursts may fill. The rest is for shards that were
        /// idle.
        paced_share: f64 = 0.97,
        /// Above this share of the egress limit the network card drops packets, and the recorder
        /// pauses for a tick so that its retransmissions do not keep the card full.
        overflow_share: f64 = 1.1,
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
        /// An idle shard's weight when spare egress is divided, against an even split.
        idle_shard_weight: f64 = 0.1,
        /// An idle shard keeps this much of an even share of the pacing rate, because budgets lag
        /// behind a failure.
        idle_shard_share: f64 = 0.4,
        /// The weight of a shard whose bases are queueing, at the cost of other shards' tiles.
        behind_shard_weight: f64 = 4.0,
        /// The share of unwanted egress that the recorder may always use for replication.
        copy_idle_share: f64 = 0.7,
        /// The share of the egress limit with which recordings can be read and replicated however
        /// full the relay is.
        copy_least_share: f64 = 0.03,
        /// The factor by which the recorder's grant may grow from one tick to the next, so that
        /// nothing is set aside for a copy that its disk holds back.
        copy_growth: f64 = 1.5,
        /// The share of the egress limit by which the recorder's grant may grow besides
        /// `copy_growth`: what the network card can queue.
        copy_step_share: f64 = 0.1,
        /// The weight at each tick of the recorder's earlier sending rate, which bridges the gaps
        /// between keyframes.
        copy_decay: f64 = 0.8,
        /// The most that the recorder is taken to send for each byte that it counts, with headers,
        /// messages and retransmissions.
        copy_max_overhead: f64 = 2.5,
        /// The weight at each tick of the recorder's earlier overhead. It is low so that one burst
        /// of retransmissions does not slow replication for seconds.
        copy_overhead_decay: f64 = 0.8,
        /// Replication that takes this long after a failure ends before the next failure. What
        /// would take longer is replicated beforehand.
        repair_time: TimeDelta = TimeDelta::ms(7000),
        /// The time within which the excess over `repair_time` is replicated beforehand.
        precopy_time: TimeDelta = TimeDelta::ms(2000),
        /// Replication that would take this long is not hurried, since it would not end before the
        /// next failure anyway.
        hopeless_repair_time: TimeDelta = TimeDelta::ms(40_000),
        /// The pacer's queue up to which a base may be sent to another relay, where many viewers
        /// may wait for it.
        trunk_base_depth: TimeDelta = TimeDelta::ms(26),
        /// The pacer's queue up to which a base may be sent to a viewer.
        base_depth: TimeDelta = TimeDelta::ms(18),
        /// The pacer's queue up to which a base may be sent to a relay that gets it from the other
        /// home too.
        spare_base_depth: TimeDelta = TimeDelta::ms(16),
        /// The pacer's queue up to which the recorder may replicate.
        copies_depth: TimeDelta = TimeDelta::ms(14),
        /// The pacer's queue up to which tiles may be sent to another relay.
        trunk_tiles_depth: TimeDelta = TimeDelta::ms(12),
        /// The pacer's queue up to which tiles may be sent to a viewer.
        tiles_depth: TimeDelta = TimeDelta::ms(10),
        /// Once one of a shard's own viewers has waited this long, bases to relays without viewers
        /// rank as spare copies.
        starving_after: TimeDelta = TimeDelta::ms(120),
        /// A shard is behind once its bases have left no room for tiles for this long.
        behind_after: TimeDelta = TimeDelta::ms(50),
        /// How long a shard counts as behind, so that it does not fall behind again as soon as it
        /// has been helped.
        behind_time: TimeDelta = TimeDelta::ms(250),
        /// The longest that traffic which bypasses the pacer may hold up the bases. The network
        /// card has dropped the rest.
        max_unpaced_delay: TimeDelta = TimeDelta::ms(100),
        /// Viewers use less than their caps, so the caps may add up to this many times a shard's
        /// budget.
        max_overbooking: f64 = 1.5,
        /// The share of a shard's budget that overbooking aims to use.
        overbooking_target: f64 = 0.92,
        /// How fast overbooking moves towards `overbooking_target`, at each tick.
        overbooking_gain: f64 = 0.15,
        /// A shard sheds tiles above this share of its core.
        shed_above_cpu: f64 = 0.92,
        /// A shard takes shed tiles back below this share of its core.
        restore_below_cpu: f64 = 0.8,
        /// A shard sends fewer and larger bursts above this share of its core.
        widen_above_cpu: f64 = 0.78,
        /// A shard returns to more frequent bursts below this share of its core.
        narrow_below_cpu: f64 = 0.62,
        /// How many ticks of low load shorten the interval between bursts by one step.
        narrow_ticks: usize = 20,
        /// How many of `narrow_ticks` one tick of high load undoes.
        widen_ticks: usize = 10,
    }
}
