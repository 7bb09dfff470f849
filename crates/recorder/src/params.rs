//! The recorder's policy constants.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// When a recorder syncs, replicates and archives.
    "recorder" {
        /// How often a busy recorder plans, and the least time between two syncs.
        tick: TimeDelta = TimeDelta::ms(40),
        /// Each so many takes that are being written add a tick to the time between syncs, since a
        /// sync and its reports cost as much for one frame of a take as for five.
        takes_per_sync_tick: usize = 3,
        /// The most ticks between two syncs.
        max_sync_ticks: usize = 4,
        /// The most logs that are replaced by tombstones between two syncs, and likewise by the manifests
        /// of archived takes. Each has syncs of its own, behind which frames wait.
        replaced_per_sync: usize = 8,
        /// How often a recorder shows cameras and peers that it is alive.
        heartbeat_interval: TimeDelta = TimeDelta::ms(250),
        /// How many takes a tick may go through for listings, and after a peer or the member list has
        /// changed.
        takes_per_tick: usize = 1024,
        /// The share of the relay's egress with which recordings are read and replicated however many
        /// tiles wait. Status reports may take as much again.
        least_share: f64 = 0.03,
        /// The most that waits for the disk. Beyond it frames are refused, and their senders keep
        /// them.
        max_unsynced_bytes: usize = 512 << 20,
        /// A disk whose sync has taken this long is taken to hang. It is given no frames, and those
        /// that wait for it are copied elsewhere.
        sync_timeout: TimeDelta = TimeDelta::ms(3000),
        /// The wait before a disk or an archive that has failed is tried again, and the longest that
        /// a status waits for egress.
        retry_interval: TimeDelta = TimeDelta::ms(1000),
        /// How often a manifest whose only news is more saved frames is written and passed on.
        manifest_interval: TimeDelta = TimeDelta::ms(2000),
        /// A frame that came this lately is most likely reaching the other holder by the live path,
        /// and is not replicated. Egress is claimed that would clear a backlog as quickly.
        live_path_delay: TimeDelta = TimeDelta::ms(250),
        /// The ingest enters frames in the catalog itself once their camera has waited this long for the
        /// second home to.
        commit_takeover: TimeDelta = TimeDelta::ms(500),
        /// An inbound connection that has shown no right after this long is closed.
        hello_timeout: TimeDelta = TimeDelta::ms(10_000),
        /// A camera or a peer that is silent for this long counts as down, and its frames are replicated anew.
        /// A mistake costs only spare replicas.
        peer_timeout: TimeDelta = TimeDelta::ms(1500),
        /// How often a peer that is down is dialled.
        redial_interval: TimeDelta = TimeDelta::ms(500),
        /// A peer that acknowledges nothing for this long while frames are in flight is dialled
        /// anew.
        ack_timeout: TimeDelta = TimeDelta::ms(4000),
        /// A connection to a peer is closed when there has been nothing to compare for this long.
        idle_timeout: TimeDelta = TimeDelta::ms(4000),
        /// Frames this old that lack their third replica are copied by both holders, from opposite
        /// ends.
        overdue_after: TimeDelta = TimeDelta::ms(4000),
        /// The most that is in flight to one peer. It bounds how long the sync of a live frame waits
        /// behind replicas on that peer's disk.
        window_bytes: usize = 64 << 20,
        /// The most frames in flight to one peer, however small they are said to be.
        window_frames: usize = 512,
        /// No more is in flight to one peer than can be sent in this time, since after an outage all
        /// of it leaves at once. A wait for egress of up to as long is made up for afterwards.
        window_time: TimeDelta = TimeDelta::ms(400),
        /// Unless egress is idle, saving catches up at this many times the take's bitrate.
        saving_catch_up: f64 = 4.0,
        /// Unless egress is idle, third replicas catch up at this many times the take's bitrate.
        third_catch_up: f64 = 1.2,
        /// Egress is claimed that would repair the loss of a replica in this time.
        repair_target: TimeDelta = TimeDelta::ms(1500),
        /// A rescue must end this soon after the loss was noticed, to end before the next failure.
        rescue_deadline: TimeDelta = TimeDelta::ms(6500),
        /// For this long from its start, a repair takes egress from tiles. It then goes on in what
        /// viewers leave.
        repair_priority_time: TimeDelta = TimeDelta::ms(15_000),
        /// During a rescue, frames that a camera is waiting for get one of so many turns.
        saving_turn: usize = 4,
        /// Frames go out of order only until that has left this many holes.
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
        /// The least that a relay keeps the manifest of a take that is wholly in the archive. Until then a
        /// camera that has missed the confirmation of its end finds the take as it left it.
        forget_archived_after: TimeDelta = TimeDelta::ms(1_800_000),
        /// The most uploads under way at once. Each keeps its stretch in memory.
        archive_uploads: usize = 16,
    }
}
