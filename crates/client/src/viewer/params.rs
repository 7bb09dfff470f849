//! The constants of the policy `failover`. `journal/viewer-failover.md` has the measurements.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// When a viewer reports to its relays, suspects them, and turns to others.
    "failover" {
        /// The shortest silence timeout. An idle edge sends heartbeats more often than this.
        min_silence: TimeDelta = TimeDelta::ms(70),
        /// The longest silence timeout. It is also how long a heartbeat counts as fresh.
        max_silence: TimeDelta = TimeDelta::ms(120),
        /// The silence timeout is this much longer than the longest recent gap between packets.
        silence_margin: TimeDelta = TimeDelta::ms(20),
        /// While relays are overloaded, one that is sending may be silent for this many times its longest pause.
        pause_factor: f64 = 1.25,
        /// For how long that pause is remembered.
        pause_memory: TimeDelta = TimeDelta::ms(1000),
        /// A link that carries less than this multiple of the base has no room for two relays at once.
        thin_rate: f64 = 6.0,
        /// What a viewer counts on of a link that its relay says is crowded, in multiples of the base.
        crowded_rate: f64 = 2.5,
        /// On a thin link an edge is told to stop once it has been silent for this much longer than the
        /// timeout, if another relay has been asked. Most false alarms are over by then.
        stop_after: TimeDelta = TimeDelta::ms(30),
        /// The answer to a report is overdue this long after one RTT.
        answer_margin: TimeDelta = TimeDelta::ms(60),
        /// The base has stalled when a frame of it is this late, or twice that while a unit of it is
        /// arriving.
        stall_timeout: TimeDelta = TimeDelta::ms(270),
        /// A relay has failed once a report has gone unanswered for this long.
        failure_timeout: TimeDelta = TimeDelta::ms(800),
        /// A standby has failed sooner, if the edge is heard and the link has room: once the checks of this long
        /// have all had time to be answered.
        check_time: TimeDelta = TimeDelta::ms(80),
        /// A relay must welcome a viewer within this many RTTs of the dial, and `stall_timeout`.
        /// A browser allows twice as long, since it may fall back to a WebSocket.
        handshake_rtts: f64 = 2.5,
        /// How long a relay must have been better before it is preferred to the edge. When a link
        /// or a camera comes back, all relays answer at about the same time.
        reorder_window: TimeDelta = TimeDelta::ms(10),
        /// The link is busy while media comes at this multiple of the base's bitrate. While parts
        /// of the base still come, a stall is then the link's fault, and a second relay would add to it.
        busy_rate: f64 = 1.3,
        /// A viewer with a longer playout delay than this gives its edge half the excess more to repair
        /// a stall, while parts of the base still come. Its link has no room for a second relay's.
        patient_delay: TimeDelta = TimeDelta::ms(500),
        /// Its edge may also be silent for longer by the excess, up to this.
        max_patient_silence: TimeDelta = TimeDelta::ms(250),
        /// The share of packets lost is a mean over about this many.
        loss_packets: f64 = 200.0,
        /// A newcomer that has lost this share of its packets takes its link for crowded. A relay needs
        /// a second to tell, and its word is then as likely to be lost.
        crowded_loss: f64 = 0.1,
        /// For how long it does so, unless the relay then says the same.
        crowded_hold: TimeDelta = TimeDelta::ms(3000),
        /// The share of the link that handshakes may take while it seems to be out.
        dial_share: f64 = 0.25,
        /// The first wait before dialling again, if the last relay found brought no picture. It
        /// then doubles.
        initial_backoff: TimeDelta = TimeDelta::ms(50),
        /// The longest wait before dialling again.
        max_backoff: TimeDelta = TimeDelta::ms(5000),
        /// On a thin link, in an overload, or in place of one that still answers, a new standby is asked for
        /// at a random moment within this time, so that a failure starts no thundering herd.
        standby_jitter: TimeDelta = TimeDelta::ms(400),
        /// The longest wait between two requests for a standby, while those that are named fail at
        /// once. It starts at `initial_backoff`, and doubles.
        max_ask_backoff: TimeDelta = TimeDelta::ms(1000),
        /// A take with a lower number is followed once all relays have sent it for this long.
        earlier_take_delay: TimeDelta = TimeDelta::ms(3000),
        /// A relay's first word that a missing camera is there must stand for this long and two
        /// frames, which is longer than `session.camera_timeout`.
        camera_proof: TimeDelta = TimeDelta::ms(1000),
        /// A relay that has failed is avoided for this long, which is longer than a home takes to
        /// notice.
        avoid_time: TimeDelta = TimeDelta::ms(2500),
        /// The RTT that is assumed until it has been measured.
        initial_rtt: TimeDelta = TimeDelta::ms(150),
        /// How long the least RTT and the longest gap between packets are remembered.
        window: TimeDelta = TimeDelta::ms(10_000),
        /// The least interval between two reports to one relay.
        min_report_interval: TimeDelta = TimeDelta::ms(5),
        /// The longest delay between receiving a packet and sending feedback for it.
        max_feedback_delay: TimeDelta = TimeDelta::ms(20),
        /// The longest interval between two reports to a relay that is sending or being checked.
        report_interval: TimeDelta = TimeDelta::ms(33),
        /// The interval between two reports to an idle standby.
        keepalive_interval: TimeDelta = TimeDelta::ms(1000),
        /// The interval between two reports to an idle relay that has not answered, or is not ready.
        keepalive_retry: TimeDelta = TimeDelta::ms(250),
    }
}
