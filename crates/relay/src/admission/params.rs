//! The constants of the policy `admission`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// Whom a call's home admits, and to which relays it assigns and migrates viewers.
    "admission" {
        /// The share of the egress, with the largest relay or zone lost, that admission may commit. All
        /// viewers of a call get the base's keyframe at once, and much above this share that burst
        /// outlasts their playout delay.
        committed_share: f64 = 0.63,
        /// A viewer's reservation carries one keyframe of the base in this time.
        keyframe_time: TimeDelta = TimeDelta::ms(450),
        /// The part of a keyframe that the base's own bitrate does not carry in `keyframe_time` is
        /// reserved to go in this time, since one keyframe may be half as large again as the mean.
        keyframe_excess_time: TimeDelta = TimeDelta::ms(200),
        /// The packet overhead, as a share of the base's bitrate, that `committed_share` already
        /// leaves room for.
        allowed_overhead: f64 = 0.12,
        /// Viewers migrate off a relay that has committed this share of its egress. It is a little
        /// above `committed_share`, so that a full cluster which has lost a relay stays still.
        overfull_share: f64 = 0.7,
        /// The share of its egress that a relay may come to commit by taking over a failed relay's
        /// viewers. A call that is too small to pay for another pull stays on its edge up to it too.
        takeover_share: f64 = 0.9,
        /// A failure has a relay send whole chains of the base, to a new second home and to viewers
        /// that do not scatter evenly. It keeps so many viewers' reservations for that.
        failure_chains: f64 = 1.25,
        /// The share of the egress that `committed_share` already leaves for those chains. So only
        /// a relay of under 50 reservations keeps more.
        allowed_chains: f64 = 0.025,
        /// The share of the sphere's tiles that a viewport of 90 degrees touches, with their entry
        /// chains.
        viewport_share: f64 = 0.35,
        /// A call uses one more shard of a relay for each so many viewers there.
        viewers_per_shard: u32 = 48,
        /// An assignment that its viewer has not taken up within this time is forgotten.
        assignment_timeout: TimeDelta = TimeDelta::ms(1500),
        /// The most newcomers of a rush who are given one and the same assignment. Viewers migrate
        /// only to a relay that is lighter by so many: swinging links alone make smaller differences.
        block_seats: u32 = 16,
        /// A relay gives out a block of assignments for this long, and asks for what half of that takes.
        block_life: TimeDelta = TimeDelta::ms(1000),
        /// How long a newly assigned standby takes to show in its relay's load report.
        standby_lag: TimeDelta = TimeDelta::ms(600),
        /// How long a home remembers that a viewer could not reach a relay, or that it had to consider
        /// more members than usual.
        memory: TimeDelta = TimeDelta::ms(10_000),
        /// About what share of the top level's bitrate one viewer draws.
        viewer_share: f64 = 0.2,
        /// Pulling a call to one more relay costs about as much as so many viewers.
        pull_viewers: u32 = 8,
        /// A call gains an edge for each so many viewers.
        viewers_per_edge: u32 = 64,
        /// Beyond so many viewers, a call's edges grow only with the square root of its viewers, so
        /// that pulling it takes an ever smaller part of their work. They then choose standbys themselves.
        dense_above: u32 = 2000,
        /// Among how many relays of each zone such an edge chooses them.
        partners: usize = 8,
        /// How often the ingest names those again.
        partner_interval: TimeDelta = TimeDelta::ms(2000),
        /// A partner that could take over viewers only at a pinch is drawn this much less often.
        strained_partner_share: f64 = 0.1,
        /// How many requests for assignments all relays of such a call together pass to its homes in a second.
        /// Each takes a search of all relays. Newcomers beyond that wait for blocks.
        requests_per_second: f64 = 1000.0,
        /// How many relays of such a call dial a new home at once.
        first_dials: u32 = 32,
        /// The mean interval between the dials of the others. Each takes the home 1 to 2 ms.
        dial_interval: TimeDelta = TimeDelta::ms(4),
        /// The most edges that a call uses in a region unless they are crowded, and the most relays there
        /// whose loads a home keeps track of.
        max_edges: usize = 200,
        /// Above this share of its egress in use, a relay is crowded, and a call's next viewers go
        /// elsewhere.
        crowded_share: f64 = 0.5,
        /// If a home cannot feed all its children the base with this share of its egress, the call goes
        /// to no more relays than it can.
        fanout_share: f64 = 0.4,
        /// When a relay is drawn at random by its load, an idle one counts as having this share of
        /// the mean load.
        idle_load_share: f64 = 0.3,
        /// Viewers migrate only to a relay with less than this share of their own relay's usage.
        migrate_below_share: f64 = 0.85,
        /// The most viewers of a region that migrate in one round. Each costs a handshake and its
        /// chains.
        max_migrations: u32 = 256,
        /// An overfull relay sheds one in so many of a call's viewers in each round.
        relief_rounds: u32 = 4,
        /// One in so many of a relay's standbys may migrate in each round.
        standby_rounds: u32 = 2,
        /// Rounds of migration are one to two times this apart, at random so that calls do not act in
        /// step. After a round that moved viewers it is `assignment_timeout`, so that loads show them.
        migration_interval: TimeDelta = TimeDelta::ms(500),
        /// A call's viewers are brought back together once it has been scattered for this long, with the
        /// same homes.
        gather_after: TimeDelta = TimeDelta::ms(5000),
        /// The same while one of its relays is overloaded, which may be by the scattering itself.
        gather_urgently_after: TimeDelta = TimeDelta::ms(1000),
        /// The same if they are only at its two homes. That costs least, and the homes may change places again.
        gather_at_ingest_after: TimeDelta = TimeDelta::ms(20_000),
        /// The longest wait between two rounds of that. Some viewers cannot move, or have good reason to stay away.
        max_gather_interval: TimeDelta = TimeDelta::ms(300_000),
        /// Viewers are gathered at a relay only up to this share of its egress, which is well below `crowded_share`.
        gather_share: f64 = 0.35,
        /// How often a home looks again at requests that wait for admission.
        review_interval: TimeDelta = TimeDelta::ms(20),
        /// A request for admission that one home has not answered within this time goes to the
        /// other as well.
        home_timeout: TimeDelta = TimeDelta::ms(140),
        /// The longest that a home holds a request for admission while relays that it has just
        /// dialled answer.
        dial_wait: TimeDelta = TimeDelta::ms(100),
        /// If no home has answered within this time, an admitted viewer is assigned by the relay that
        /// it asked, and a newcomer is told that the call has no camera yet.
        answer_timeout: TimeDelta = TimeDelta::ms(400),
        /// How many members a home considers once its usual ones are all crowded.
        crowded_width: usize = 8,
        /// Until a keyframe of the base has come, each viewer is reserved this many times the
        /// base's bitrate, as for the stillest picture.
        unknown_bases: f64 = 4.0,
        /// While the ingest lives, each viewer that the second home admits counts this many times,
        /// because the second home does not see whom the ingest admits at the same moment.
        secondary_weight: f64 = 8.0,
    }
}
