//! The camera's constants.

use panorelay_proto::recording::MAX_KEPT_BYTES;
use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How a camera fits its tracks into its uplink, records them, and chooses its homes.
    "camera" {
        /// A track is added only if all that is then sent fills at most this share of the uplink.
        add_load: f64 = 0.92,
        /// Tracks are dropped until what is sent fills at most this share of the uplink.
        keep_load: f64 = 0.98,
        /// No track is dropped for lack of bandwidth while the trunk's queue is shorter than this.
        drop_queue: TimeDelta = TimeDelta::ms(80),
        /// How long a queue must last before it counts against `drop_queue` and `drop_low_queue`.
        drop_after: TimeDelta = TimeDelta::ms(120),
        /// A level that is not whole leaves room for a lasting queue to drain within this long.
        drain_within: TimeDelta = TimeDelta::ms(300),
        /// No tile of the low level is dropped while the trunk's queue is shorter than this. That
        /// gives an encoder time to lower its bitrate.
        drop_low_queue: TimeDelta = TimeDelta::ms(200),
        /// The share of the uplink that the encoder is told to fill.
        encoder_load: f64 = 0.85,
        /// The uplink is taken to be this many times the take's nominal bitrate until it is measured.
        first_guess: f64 = 1.25,
        /// That guess stands unless the first packets show less than this many times the base's bitrate.
        ample_bases: f64 = 16.0,
        /// A trunk does not back off for other flows below this many times the base's bitrate.
        min_rate_bases: f64 = 2.0,
        /// On an uplink of less than this many times the base, the second home's copy waits for the ingest's.
        thin_bases: f64 = 8.0,
        /// What takes the place of `min_rate_bases` on such an uplink, for the ingest's trunk.
        thin_min_rate_bases: f64 = 1.1,
        /// The same for the second home's trunk.
        thin_second_rate_bases: f64 = 0.3,
        /// On such an uplink, all but the ingest's base waits while the other trunk has queued this much.
        thin_queue: TimeDelta = TimeDelta::ms(5),
        /// The longest burst of anything but the ingest's base on such an uplink, if that is over a packet.
        thin_burst: TimeDelta = TimeDelta::ms(22),
        /// Handshakes and messages wait on such an uplink while its queue is longer than this.
        yield_queue: TimeDelta = TimeDelta::ms(40),
        /// For this long a new trunk on such an uplink goes by an RTT that was measured before it.
        reveal_for: TimeDelta = TimeDelta::ms(3000),
        /// How much longer its own RTT may be.
        reveal_margin: TimeDelta = TimeDelta::ms(10),
        /// On such an uplink the ingest has failed once the second home has had packets this much newer.
        thin_lead: TimeDelta = TimeDelta::ms(90),
        /// An ingest that is leaving such an uplink is kept while the second home is this far behind it.
        thin_lag: TimeDelta = TimeDelta::ms(300),
        /// The longest that it is kept for that.
        thin_drain_notice: TimeDelta = TimeDelta::ms(3000),
        /// A home is starved if it has lately lost this share of its bytes, and the other under half as much.
        starved_loss: f64 = 0.4,
        /// Losses are the uplink's own if they begin this soon after a queue of `yield_queue`.
        overflow_memory: TimeDelta = TimeDelta::ms(200),
        /// How long the worst queue and loss on the way to a home count against it, if saving stops.
        congestion_memory: TimeDelta = TimeDelta::ms(2000),
        /// A path that has lately lost under this share of its bytes is sound.
        sound_loss: f64 = 0.05,
        /// A home is faint if this share of its feedback follows a loss, and under a third as much of the other's.
        faint_gaps: f64 = 0.6,
        /// A starved ingest is left once a sound second home has this much more of the base.
        starved_lag: TimeDelta = TimeDelta::ms(150),
        /// How long a train of padding takes on an uplink that is as thin as it seems.
        probe_span: TimeDelta = TimeDelta::ms(60),
        /// How much jitter, or a radio's batches, may have squeezed such a train.
        probe_jitter: TimeDelta = TimeDelta::ms(30),
        /// The first wait after a train that showed nothing new. It doubles each time.
        min_probe_interval: TimeDelta = TimeDelta::ms(500),
        /// The longest wait between two trains.
        max_probe_interval: TimeDelta = TimeDelta::ms(4000),
        /// The share of such an uplink that handshakes with candidates may take.
        dial_share: f64 = 0.4,
        /// The longest that handshakes and messages wait for the base on such an uplink.
        max_yield: TimeDelta = TimeDelta::ms(1000),
        /// They wait up to three times as long, until the uplink has carried this many bytes.
        yield_bytes: usize = 110_000,
        /// No tiles are sent on an uplink of less than this many times the base's bitrate.
        tileless_bases: f64 = 4.0,
        /// How often the second home is sent a few bytes meanwhile, which show that it is alive.
        trickle_interval: TimeDelta = TimeDelta::ms(60),
        /// The share of the uplink that messages to the recorders may take.
        recorder_share: f64 = 0.05,
        /// The longest that they are spaced for that. The manifest and the receipts go with every fourth round.
        max_round_interval: TimeDelta = TimeDelta::ms(330),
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
        /// What each interval without a standing queue gives back, as a share of the estimate.
        efficiency_gain: f64 = 0.02,
        /// How long the encoder is asked not to make a track that had to be dropped.
        veto_for: TimeDelta = TimeDelta::ms(1000),
        /// The camera's own stream is offered if that and all tracks take at most this share of the uplink.
        original_load: f64 = 0.75,
        /// And if what the tracks leave of the uplink takes no longer than this over its largest unit.
        original_unit: TimeDelta = TimeDelta::ms(120),
        /// A track goes on for this long after it was last wanted, which outlasts a failover.
        unwanted_linger: TimeDelta = TimeDelta::ms(4000),
        /// The time constant with which a tile's popularity fades once viewers have turned away.
        popularity_memory: TimeDelta = TimeDelta::ms(2000),
        /// How many viewers a tile on the horizon counts for while nobody looks there.
        unwatched_popularity: f32 = 0.25,
        /// A tile takes a level from another only if it is this many times as popular.
        incumbent_bonus: f32 = 2.0,
        /// How long a recording's backlog may wait before levels that are not whole make way for it.
        backlog_grace: TimeDelta = TimeDelta::ms(300),
        /// A recording's backlog goes ahead of the tiles once nothing has been saved for this long.
        urgent_pause: TimeDelta = TimeDelta::ms(500),
        /// Whole levels make way too for a backlog that stands still, once saving is this far behind.
        behind_after: TimeDelta = TimeDelta::ms(2000),
        /// The share of the uplink that a level which is not whole leaves to a recording's backlog.
        backlog_share: f64 = 0.2,
        /// The share of the uplink that a level which is not whole leaves to a recording without a
        /// backlog. Its watched tiles go first, so recorded keyframes drain only in what they leave.
        burst_share: f64 = 0.1,
        /// A recording that fits the uplink gets the whole top level only if this share of the middle
        /// level, which most viewers are sent, still fits beside it.
        middle_beside_top: f64 = 0.75,
        /// While the camera helps with a rescue that is not late, unsaved frames go first in one of
        /// so many turns.
        saving_turn: usize = 4,
        /// A frame's recorded level is decided after this long even if it has not been delivered.
        decide_within: TimeDelta = TimeDelta::ms(1000),
        /// Minimum time between two messages to the recorders with decided levels, or with receipts.
        message_interval: TimeDelta = TimeDelta::ms(60),
        /// How long a recording's backlog may queue for in the trunk: a few reviews.
        backlog_queue: TimeDelta = TimeDelta::ms(60),
        /// A frame that must be sent again gets no level whose bitrate exceeds this many times the
        /// idle bandwidth, but for the lowest.
        catch_up_ratio: f64 = 2.0,
        /// Unwatched tiles pause if saved frames that are short of replicas would otherwise take
        /// longer than this to send.
        rescue_within: TimeDelta = TimeDelta::ms(3000),
        /// The most that a camera keeps of its recordings in memory. Once that is all frames which the
        /// spool has not taken, it gives up the older half.
        memory_bytes: usize = MAX_KEPT_BYTES,
        /// The most that waits to be written to the spool, and the most that is read back ahead.
        spool_queue_bytes: usize = 32 << 20,
        /// How often the spool is told how far saving has come, is synced while frames pile up, and
        /// is tried again after a failure.
        checkpoint_interval: TimeDelta = TimeDelta::ms(1000),
        /// How often the recorders are sent the manifest.
        manifest_interval: TimeDelta = TimeDelta::ms(250),
        /// The first wait after a home was replaced because saving was stuck on it. It doubles each
        /// time, since a change of home costs viewers sharpness and may not help.
        min_move_backoff: TimeDelta = TimeDelta::ms(1000),
        /// The longest wait between such replacements. The backoff starts afresh after saving has
        /// gone well for as long.
        max_move_backoff: TimeDelta = TimeDelta::ms(300_000),
        /// A unit that a recorder still lacks this much more than an RTT after it was sent is sent
        /// again; after twice this if the other recorder can copy it.
        resend_timeout: TimeDelta = TimeDelta::ms(250),
        /// A saved frame that a recorder still wants this long after it was sent is sent again. A
        /// relay that is short of egress may take a second to acknowledge it.
        rescue_resend_timeout: TimeDelta = TimeDelta::ms(1500),
        /// A recorder that has been silent for this long is dialled anew, and its reports no longer
        /// count.
        recorder_timeout: TimeDelta = TimeDelta::ms(2000),
        /// A recorder that has been silent for this long has missed a heartbeat.
        recorder_lapse: TimeDelta = TimeDelta::ms(350),
        /// The wait before a recorder that has closed the connection is dialled again.
        recorder_redial_delay: TimeDelta = TimeDelta::ms(250),
        /// A recorder is stuck if it syncs nothing for this long, although the other has frames for
        /// it.
        stuck_timeout: TimeDelta = TimeDelta::ms(2000),
        /// A home is replaced once nothing has been saved for this long for want of it alone. With
        /// the move, a pause then stays under 2 s.
        holdup_timeout: TimeDelta = TimeDelta::ms(900),
        /// The backoff of those replacements starts afresh after this long without the need for one.
        holdup_memory: TimeDelta = TimeDelta::ms(4000),
        /// A change of ingest has helped if saving has caught up this soon after it.
        helped_within: TimeDelta = TimeDelta::ms(3000),
        /// A recording whose level is lower than it might be for this long tries the other home as
        /// its ingest.
        audition_after: TimeDelta = TimeDelta::ms(15_000),
        /// A home is slow if saving lags by this much, and has fallen further behind in each half of
        /// as long a time, with no failure to explain it.
        slow_after: TimeDelta = TimeDelta::ms(8000),
        /// Minimum time between two versions of the catalog.
        catalog_interval: TimeDelta = TimeDelta::ms(200),
        /// Minimum time before a version of the catalog in which no track starts or stops.
        catalog_figures_interval: TimeDelta = TimeDelta::ms(1000),
        /// The share of the uplink that versions in which no track starts or stops may take.
        catalog_share: f64 = 0.01,
        /// Minimum time between two reports of the uplink to the program around the camera.
        report_interval: TimeDelta = TimeDelta::ms(2000),
        /// The share by which a bitrate or an error must change to be worth a new version.
        catalog_tolerance: f64 = 0.2,
        /// The time over which a track's bitrate is averaged: several keyframe intervals.
        bitrate_window: TimeDelta = TimeDelta::ms(4000),
        /// How often the camera reviews its homes, its tracks and its recording.
        review_interval: TimeDelta = TimeDelta::ms(20),
        /// The trunk to the second home assumes at least this share of the uplink, as the ingest's
        /// trunk measures it.
        second_share: f64 = 0.5,
        /// After an outage this long, a trunk starts from the newest frame and does not catch up.
        long_outage: TimeDelta = TimeDelta::ms(400),
        /// Frames that come more than this many times as fast as they play are a burst. A relay takes
        /// the base no faster for long.
        burst_speed: f64 = 4.0,
        /// How much of a burst viewers are sent, and the longest that they then wait for its end.
        max_burst: TimeDelta = TimeDelta::ms(1000),
        /// After this long without a frame, a new trunk no longer waits for the base to measure its path.
        idle_after: TimeDelta = TimeDelta::ms(250),
        /// How long a draining ingest is kept, while the second home pulls every track's chain from
        /// it.
        drain_notice: TimeDelta = TimeDelta::ms(600),
        /// How long undelivered units are waited for at the end of a take.
        finish_timeout: TimeDelta = TimeDelta::ms(3000),
        /// How long the camera stays after a call to send saved frames that are short of replicas.
        rescue_timeout: TimeDelta = TimeDelta::ms(8000),
        /// A home whose feedback is this much later than an RTT is silent, and ceases to be the
        /// ingest. Viewers have the base from the other home meanwhile.
        silence_timeout: TimeDelta = TimeDelta::ms(120),
        /// An ingest whose feedback is this late while the second home's is on time ceases to be the
        /// ingest. The timeout is longer for one whose feedback has lately been late.
        overtaken_timeout: TimeDelta = TimeDelta::ms(30),
        /// How long the greatest lateness of a home's feedback is remembered.
        jitter_window: TimeDelta = TimeDelta::ms(30_000),
        /// While both homes are overloaded, the ingest may be silent for longer by this many times their longest pause.
        pause_factor: f64 = 2.0,
        /// For how long that pause is remembered.
        pause_memory: TimeDelta = TimeDelta::ms(1000),
        /// The RTT that is assumed until one has been measured.
        initial_rtt: TimeDelta = TimeDelta::ms(400),
        /// A replacement is sought for a home that has been silent for this long.
        replace_timeout: TimeDelta = TimeDelta::ms(300),
        /// A second home that has been silent or leaving for this long is dropped, even without a
        /// replacement.
        drop_timeout: TimeDelta = TimeDelta::ms(1500),
        /// How long a new home may take to link with an ingest that reports itself cut off from
        /// other relays.
        link_timeout: TimeDelta = TimeDelta::ms(1000),
        /// The next candidate is dialled as well when one has not answered for this long (as in
        /// Happy Eyeballs, RFC 8305).
        attempt_delay: TimeDelta = TimeDelta::ms(250),
        /// The delay between handshakes before a take has begun. All candidates are about equally
        /// far, so the better still answer first.
        first_attempt_delay: TimeDelta = TimeDelta::ms(40),
        /// A candidate that has not answered for this long is given up.
        attempt_timeout: TimeDelta = TimeDelta::ms(1500),
        /// Minimum time between two attempts on one relay.
        retry_interval: TimeDelta = TimeDelta::ms(500),
        /// A relay that was tried within this long goes after those that were not.
        attempt_memory: TimeDelta = TimeDelta::ms(10_000),
        /// New candidates are asked for after this long without a home that answers.
        candidates_timeout: TimeDelta = TimeDelta::ms(2000),
    }
}
