//! The constants of the policy `failover`.

use panorelay_proto::unit::Frame;
use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// When a viewer reports to its relays, suspects them, and turns to others.
    "failover" {
        /// The edge is suspected when nothing has come from it for this long. One that is merely
        /// idle answers reports.
        silence_timeout: TimeDelta = TimeDelta::ms(120),
        /// What replaces `silence_timeout` while the next picture is overdue: a little more than
        /// the interval between two heartbeats.
        overdue_silence_timeout: TimeDelta = TimeDelta::ms(85),
        /// The edge is suspected when packets come but no frame of the base becomes decodable for
        /// this long, as when it cannot hear the viewer and retransmits nothing.
        base_timeout: TimeDelta = TimeDelta::ms(270),
        /// The edge is suspected when the picture has stood for this long beyond a frame, whatever
        /// has come.
        picture_timeout: TimeDelta = TimeDelta::ms(170),
        /// The edge is not suspected while media comes at this multiple of the base's bitrate. That
        /// is a queue draining or a keyframe on a thin link, which a second relay would only slow.
        catch_up_rate: f64 = 1.3,
        /// Once a frame is this late, the standby is asked whether it lacks the frame too. If so
        /// the camera is late, and asking two relays would overflow the link when it resumes.
        inquire_after: TimeDelta = TimeDelta::ms(100),
        /// What an edge that is busy sending keyframes gets beyond the timeouts, since its standby
        /// is busy with the same.
        keyframe_grace: TimeDelta = TimeDelta::ms(300),
        /// What a relay that has only just been asked for media gets beyond the timeouts, since it
        /// may have to pull the call first.
        start_grace: TimeDelta = TimeDelta::ms(200),
        /// A new edge is suspected if it has not answered this long after the standby did.
        welcome_timeout: TimeDelta = TimeDelta::ms(150),
        /// When the viewer's link returns both relays answer together, and the edge gets this long
        /// to be first.
        edge_head_start: TimeDelta = TimeDelta::ms(8),
        /// How long a standby must have been answering before its status counts against the edge's.
        standby_trust_after: TimeDelta = TimeDelta::ms(700),
        /// The standby becomes the edge once it has sent this many more frames of the base.
        lead_frames: Frame = 3,
        /// The share of the viewer's link that handshakes may take during an outage.
        dial_share: f64 = 0.25,
        /// During an outage the link is taken to carry at least this multiple of the base's
        /// bitrate.
        least_link: f64 = 4.0,
        /// An outage shorter than this is too brief for both relays to have failed, and handshakes
        /// get only `brief_dial_share`.
        brief_outage: TimeDelta = TimeDelta::ms(3000),
        /// The share of the viewer's link that handshakes may take in a brief outage, or when there
        /// is no other relay to find.
        brief_dial_share: f64 = 0.05,
        /// Two connections that fell silent further apart than this and one RTT did so for
        /// different reasons.
        separate_failures: TimeDelta = TimeDelta::ms(250),
        /// The first wait before rejoining the cluster again, if rejoining brought no picture. It
        /// then doubles.
        initial_backoff: TimeDelta = TimeDelta::ms(50),
        /// The longest wait before rejoining the cluster again.
        max_backoff: TimeDelta = TimeDelta::ms(5000),
        /// A candidate relay that has been of no use for this long is closed.
        candidate_timeout: TimeDelta = TimeDelta::ms(1000),
        /// The edge is healthy if its base has advanced within this time and a frame.
        healthy_edge_time: TimeDelta = TimeDelta::ms(300),
        /// A new standby is asked for at a random moment within this time, so that a failure starts
        /// no thundering herd.
        standby_jitter: TimeDelta = TimeDelta::ms(400),
        /// If no standby is to be had, the viewer asks again after one to two times this.
        standby_retry: TimeDelta = TimeDelta::ms(700),
        /// A relay that has not finished its handshake within this time is dialled afresh.
        redial_after: TimeDelta = TimeDelta::ms(1500),
        /// A relay that has failed is avoided for this long, which is longer than a home takes to
        /// notice.
        avoid_time: TimeDelta = TimeDelta::ms(2500),
        /// The RTT that is assumed until it has been measured.
        initial_rtt: TimeDelta = TimeDelta::ms(150),
        /// A migration to another relay that has not come about within this time is abandoned.
        migration_timeout: TimeDelta = TimeDelta::ms(2000),
        /// The least interval between two reports to one relay.
        min_report_interval: TimeDelta = TimeDelta::ms(5),
        /// The longest delay between receiving a packet and sending feedback for it.
        max_feedback_delay: TimeDelta = TimeDelta::ms(20),
        /// The longest interval between two reports to the edge.
        max_report_interval: TimeDelta = TimeDelta::ms(33),
        /// The least interval between two reports to a standby whose answer is awaited.
        poll_interval: TimeDelta = TimeDelta::ms(25),
        /// The interval between two reports to an idle standby.
        keepalive_interval: TimeDelta = TimeDelta::ms(1000),
        /// How soon a report that a standby has not answered is repeated.
        keepalive_retry: TimeDelta = TimeDelta::ms(250),
        /// How long part of a unit of the base, or a heartbeat that says it is queued, counts as
        /// progress.
        progress_time: TimeDelta = TimeDelta::ms(120),
        /// After this much silence the viewer sends a new start, which is one RTT quicker than
        /// having the relay find out what was lost.
        restart_after: TimeDelta = TimeDelta::ms(300),
        /// A relay that has not pulled the base from its region within this time has no way to.
        pull_timeout: TimeDelta = TimeDelta::ms(100),
        /// The answer to a report is overdue this long after one RTT.
        answer_margin: TimeDelta = TimeDelta::ms(60),
        /// A relay is suspect once a report has gone unanswered for this long.
        suspect_after: TimeDelta = TimeDelta::ms(400),
        /// A relay has failed once a report has gone unanswered for this long.
        failed_after: TimeDelta = TimeDelta::ms(800),
        /// The viewer rejoins the cluster once reports have gone unanswered for this long, unless
        /// packets are arriving.
        rejoin_after: TimeDelta = TimeDelta::ms(1000),
    }
}
