//! The camera's constants.

use panorelay_proto::quantity::TimeDelta;

panorelay_proto::params! {
    /// How a camera fits its tracks into its uplink, and chooses its homes.
    "camera" {
        /// A track is added only if all that is then sent fills at most this share of the uplink.
        add_load: f64 = 0.92,
        /// Tracks are dropped until what is sent fills at most this share of the uplink.
        keep_load: f64 = 0.98,
        /// No track is dropped for lack of bandwidth while the trunk's queue is shorter than this.
        drop_queue: TimeDelta = TimeDelta::ms(80),
        /// The same for the low level, below which only the base is left. It gives an encoder time
        /// to lower its bitrate.
        drop_low_queue: TimeDelta = TimeDelta::ms(250),
        /// The share of the uplink that the encoder is told to fill.
        encoder_load: f64 = 0.85,
        /// The uplink is taken to be this many times the take's nominal bitrate until it is measured.
        first_guess: f64 = 1.25,
        /// How long a rise of the bandwidth estimate must last before it is used.
        rise_after: TimeDelta = TimeDelta::ms(300),
        /// The time over which the median of the bandwidth estimate is taken.
        median_window: TimeDelta = TimeDelta::ms(500),
        /// Tracks are started only while the trunk's queue, with their chains, is shorter than this.
        start_queue: TimeDelta = TimeDelta::ms(40),
        /// A queue that stays longer than this for a whole `queue_interval` is standing.
        queue_target: TimeDelta = TimeDelta::ms(60),
        /// The time over which the shortest queue is taken: two rounds of the temporal layers.
        queue_interval: TimeDelta = TimeDelta::ms(300),
        /// What each interval with a standing queue multiplies the usable bandwidth by.
        efficiency_cut: f64 = 0.85,
        /// What each interval without one gives back, as a share of the estimate.
        efficiency_gain: f64 = 0.01,
        /// How long the encoder is asked not to make a track that had to be dropped.
        veto_for: TimeDelta = TimeDelta::ms(1000),
        /// The time constant with which a tile's popularity fades once viewers have turned away.
        popularity_memory: TimeDelta = TimeDelta::ms(2000),
        /// How many viewers a tile on the horizon counts for while nobody looks there.
        unwatched_popularity: f32 = 0.25,
        /// A tile takes a level from another only if it is this many times as popular.
        incumbent_bonus: f32 = 2.0,
        /// How long a recording's backlog may wait before levels that are not whole make way for it.
        backlog_grace: TimeDelta = TimeDelta::ms(300),
        /// The share of the uplink that they then leave to it.
        backlog_share: f64 = 0.2,
        /// A recording that fits the uplink gets the whole top level only if this share of the middle
        /// level, which most viewers are sent, still fits beside it.
        middle_beside_top: f64 = 0.75,
        /// A frame's recorded level is decided this much more than an RTT after it was sent.
        decide_after: TimeDelta = TimeDelta::ms(100),
        /// A frame's recorded level is decided after this long even if it has not been delivered.
        decide_within: TimeDelta = TimeDelta::ms(1000),
        /// Minimum time between two messages that tell the recorders of decided levels.
        levels_interval: TimeDelta = TimeDelta::ms(60),
        /// Minimum time between two versions of the catalog.
        catalog_interval: TimeDelta = TimeDelta::ms(200),
        /// Minimum time before a version of the catalog in which no track starts or stops.
        catalog_figures_interval: TimeDelta = TimeDelta::ms(1000),
        /// The most of the uplink that such versions take.
        catalog_share: f64 = 0.01,
        /// Minimum time between two reports of the uplink to the program around the camera.
        report_interval: TimeDelta = TimeDelta::ms(2000),
        /// The share by which a bitrate or an error must change to be worth a new version.
        catalog_tolerance: f64 = 0.2,
        /// The time over which a track's bitrate is averaged: several keyframe intervals.
        bitrate_window: TimeDelta = TimeDelta::ms(4000),
    }
}
