//! The constants of the policy `session`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// A relay's timeouts and rate limits for each viewer.
    "session" {
        /// A viewer that has not reported for this long is no longer fed, nor counted as load.
        report_timeout: TimeDelta = TimeDelta::ms(1000),
        /// A viewer's or a camera's connection is closed after this long without a report or media.
        idle_timeout: TimeDelta = TimeDelta::ms(30_000),
        /// A seat is held for this long after its viewer's last connection has closed, and room is kept
        /// for it for this long after its feed has stopped.
        seat_time: TimeDelta = TimeDelta::ms(30_000),
        /// Room is kept for this long for a viewer whose page has been closed, in case that was a reload.
        reload_time: TimeDelta = TimeDelta::ms(5000),
        /// A new seat is held for this long before its viewer has used it.
        arrival_time: TimeDelta = TimeDelta::ms(10_000),
        /// A viewer that has been sent nothing for this long has its next report answered by a
        /// heartbeat.
        heartbeat_interval: TimeDelta = TimeDelta::ms(45),
        /// How often a relay that is partitioned from the others tells each viewer so, even while
        /// it sends media.
        partitioned_interval: TimeDelta = TimeDelta::ms(250),
        /// A viewer moves up the pacer's queue only if it gains this much, as it does when it has
        /// lost part of the base.
        requeue_margin: TimeDelta = TimeDelta::ms(200),
        /// The least mean interval between a viewer's reports. The excess is dropped.
        report_interval: TimeDelta = TimeDelta::ms(4),
        /// The size of the token bucket for a viewer's reports.
        report_burst: TimeDelta = TimeDelta::ms(200),
        /// The least mean interval between a viewer's starts, each of which resets its feed. The
        /// excess is dropped.
        start_interval: TimeDelta = TimeDelta::ms(200),
        /// The size of the token buckets for a viewer's starts, and for the bytes sent to it.
        burst: TimeDelta = TimeDelta::ms(1000),
        /// The most that a viewer is sent, as a multiple of its cap, however much of the base it
        /// says that it has lost.
        cap_excess: f64 = 1.2,
        /// A viewer may always be sent this multiple of its base's reservation, whatever its cap.
        base_excess: f64 = 3.0,
        /// The least mean interval between a viewer's messages. An excess ends the connection.
        message_interval: TimeDelta = TimeDelta::ms(100),
        /// The size of the token bucket for a viewer's messages. A viewer's own bursts are under half
        /// of it, since a link that stalls delivers the messages of seconds at once.
        message_burst: TimeDelta = TimeDelta::ms(6000),
        /// The least mean interval at which a shard finds new relays for its viewers; twice that
        /// while it is short of CPU. After a failure, all their handshakes at once would hold up
        /// its media.
        move_interval: TimeDelta = TimeDelta::ms(4),
        /// The same for viewers who need only a standby, while the shard has CPU to spare.
        standby_interval: TimeDelta = TimeDelta::ms(2),
        /// The size of the token bucket for a shard's requests for new standbys.
        move_burst: TimeDelta = TimeDelta::ms(200),
        /// The least interval at which a call's viewers are told to check their standbys, because some relay
        /// seems to have failed.
        check_interval: TimeDelta = TimeDelta::ms(250),
        /// How many changes of seats all relays of a call together send each of its homes in a second.
        /// With more, a home that had lost a zone fell behind its camera. See journal/an-event-of-100000.md.
        seat_changes_per_second: f64 = 30_000.0,
        /// The least mean interval between one viewer's requests for a standby, on all its
        /// connections to a shard. One for an edge costs `admission.assignment_timeout`.
        viewer_move_interval: TimeDelta = TimeDelta::ms(300),
        /// A newcomer that is refused for lack of room is told to wait between one and two times
        /// this many milliseconds.
        retry_ms: u32 = 5000,
        /// A viewer is asked to migrate only if its link carries this multiple of its base's
        /// reservation, since for one RTT two relays send to it.
        migration_headroom: f64 = 8.0,
        /// A viewer is not asked to migrate within this time of arriving or of being asked.
        migration_rest: TimeDelta = TimeDelta::ms(3000),
        /// A report is stale if it took this much longer to arrive than the one before, as after a
        /// pause of the relay.
        stale_report_delay: TimeDelta = TimeDelta::ms(300),
        /// A socket's backlog is read within this time. If reports stay late for longer, the path
        /// or the viewer's clock has changed.
        backlog_time: TimeDelta = TimeDelta::ms(150),
        /// With no new base for this long and two frames, viewers are told that the call has no
        /// camera.
        camera_timeout: TimeDelta = TimeDelta::ms(600),
        /// A frame of the base that is this late is reported to viewers as late upstream: it has
        /// not merely met jitter or followed a keyframe.
        late_base_after: TimeDelta = TimeDelta::ms(100),
    }
}
