//! The recorder's policy constants.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// When a recorder syncs, replicates and archives.
    "recorder" {
        /// How often a busy recorder syncs, reports and plans. Each sync then covers a frame or two
        /// of every take.
        tick: TimeDelta = TimeDelta::ms(40),
        /// How often a recorder shows cameras and peers that it is alive.
        heartbeat_interval: TimeDelta = TimeDelta::ms(250),
        /// How many takes are looked at anew in one tick, when a peer or the member list changes.
        revisited_per_tick: usize = 256,
        /// The share of the relay's egress with which recordings are read and replicated however many
        /// tiles wait.
        least_share: f64 = 0.03,
        /// The most that waits for the disk. Beyond it frames are refused, and their senders keep
        /// them.
        max_unsynced_bytes: usize = 512 << 20,
        /// How long a refusal of frames stands before the disk is tried again.
        disk_retry: TimeDelta = TimeDelta::ms(1000),
        /// How often a manifest whose only news is more saved frames is written and passed on.
        manifest_interval: TimeDelta = TimeDelta::ms(2000),
        /// A frame that came this lately is most likely reaching the other holder by the live path,
        /// and is not copied.
        live_path_delay: TimeDelta = TimeDelta::ms(250),
        /// How long frames stay in memory, by when most have been copied to a third relay.
        cache_time: TimeDelta = TimeDelta::ms(750),
        /// A camera that has said nothing for this long may have died, and its unsaved frames with
        /// it.
        camera_timeout: TimeDelta = TimeDelta::ms(1000),
        /// A take that has stood still for this long is closed for its camera, which keeps nothing
        /// as old.
        abandon_timeout: TimeDelta = TimeDelta::ms(120_000),
        /// An inbound connection that has shown no right after this long is closed.
        hello_timeout: TimeDelta = TimeDelta::ms(10_000),
        /// The share of the egress that status reports may take. It binds only on a relay of a few
        /// megabits.
        report_share: f64 = 0.03,
        /// However little egress there is, a camera or peer with news waiting gets a report this
        /// often.
        max_report_interval: TimeDelta = TimeDelta::ms(1000),
        /// How many relays keep a take's manifest besides the camera's pair, so that it takes four
        /// failures at once to hide a take.
        witnesses: usize = 2,
        /// How far down a call's ranking of relays its witnesses are looked for.
        witness_candidates: usize = 8,
        /// A peer that is silent for this long counts as down, and its frames are replicated anew.
        /// A mistake costs only spare replicas.
        peer_timeout: TimeDelta = TimeDelta::ms(1500),
        /// After a start, peers get this long to answer: the whole cluster may be starting.
        startup_grace: TimeDelta = TimeDelta::ms(3000),
        /// A peer that is down is dialled no more often than this.
        redial_interval: TimeDelta = TimeDelta::ms(500),
        /// A peer that acknowledges nothing for this long while frames are in flight is dialled
        /// anew.
        ack_timeout: TimeDelta = TimeDelta::ms(4000),
        /// Beyond this many, idle connections take turns, so that a relay's heartbeats do not grow
        /// with the cluster.
        max_idle_peers: usize = 32,
        /// How long an idle connection is kept while other peers wait for theirs.
        idle_peer_time: TimeDelta = TimeDelta::ms(5000),
        /// How often a peer without a connection is given one again.
        idle_peer_interval: TimeDelta = TimeDelta::ms(500),
        /// A new home waits this long for its peers before it asks the camera for saved frames.
        peer_answer_time: TimeDelta = TimeDelta::ms(200),
        /// Frames this old that lack their third replica are copied by both holders, from opposite
        /// ends.
        overdue_after: TimeDelta = TimeDelta::ms(4000),
        /// The most that is in flight to one peer. It bounds how long the sync of a live frame waits
        /// behind replicas on that peer's disk.
        window_bytes: usize = 32 << 20,
        /// No more is in flight to one peer than can be sent in this time, since after an outage all
        /// of it leaves at once.
        window_time: TimeDelta = TimeDelta::ms(400),
        /// The longest queue behind which a frame is ordered for a peer.
        max_queue: TimeDelta = TimeDelta::ms(100),
        /// The longest wait for egress that is made up for afterwards: a rush for one keyframe.
        max_credit: TimeDelta = TimeDelta::ms(500),
        /// Egress is claimed that would clear a running take's backlog in this time.
        catch_up_time: TimeDelta = TimeDelta::ms(300),
        /// Unless egress is idle, saving catches up at this many times the take's bitrate.
        saving_catch_up: f64 = 4.0,
        /// Unless egress is idle, third replicas catch up at this many times the take's bitrate.
        third_catch_up: f64 = 1.2,
        /// Egress is claimed that would repair the loss of a replica in this time.
        repair_target: TimeDelta = TimeDelta::ms(1500),
        /// A rescue must end this soon after the loss was noticed, to end before the next failure.
        rescue_deadline: TimeDelta = TimeDelta::ms(6500),
        /// For this long after a loss, its repair takes egress from tiles. It then goes on in what
        /// viewers leave.
        repair_priority_time: TimeDelta = TimeDelta::ms(15_000),
        /// A repair that would take this long cannot end before the next failure, so saving does not
        /// wait for it.
        hopeless_time: TimeDelta = TimeDelta::ms(30_000),
        /// During a rescue, frames that a camera is waiting for get one of so many turns.
        saving_turn: usize = 4,
        /// Third replicas go newest first until that has left this many holes.
        max_holes: usize = 32,
        /// Until it has been measured, a camera is taken to help with a rescue at this many times
        /// its take's bitrate.
        assumed_camera_help: f64 = 2.0,
        /// About how long a camera's help with a rescue is averaged over.
        camera_help_window: TimeDelta = TimeDelta::ms(700),
        /// Sending may run this far ahead of its pace, so that the thread need not wake for every
        /// unit.
        burst: TimeDelta = TimeDelta::ms(4),
        /// The stretch of a take that makes one object in the archive: 30 MB at 60 Mbit/s.
        archive_stretch: TimeDelta = TimeDelta::ms(4000),
        /// How long a holder leaves a stretch to each holder that ranks before it.
        archive_takeover: TimeDelta = TimeDelta::ms(5000),
        /// A take that has stood still for this long is archived to its end, closed or not.
        archive_idle: TimeDelta = TimeDelta::ms(10_000),
        /// The wait before a take's upload is tried again.
        archive_retry: TimeDelta = TimeDelta::ms(1000),
        /// The most uploads under way at once. Each keeps its stretch in memory.
        archive_uploads: usize = 16,
        /// The least time between two trims of one take's log.
        trim_interval: TimeDelta = TimeDelta::ms(1000),
        /// How many takes all listings together may go through in one tick.
        listed_per_tick: usize = 512,
    }
}
