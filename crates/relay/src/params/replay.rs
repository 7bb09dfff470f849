//! The constants of the policy `replay`. `journal/replay.md` has the measurements.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How a relay reads and sends recordings.
    "replay" {
        /// How often a recording that is being played is looked up again, to see it grow or go, and how
        /// often its missing frames are sought.
        refresh_interval: TimeDelta = TimeDelta::ms(2000),
        /// What has been read is kept for this long after its last use, for a seek back.
        keep_for: TimeDelta = TimeDelta::ms(10_000),
        /// The most that one shard keeps of what it has read. Beyond it newcomers are sent elsewhere.
        max_bytes: usize = 1 << 30,
        /// The most reads of the relay's own disk that one shard has under way.
        max_reads: usize = 8,
        /// The most reads of the archive or of other relays that a relay has under way.
        max_remote_reads: usize = 32,
        /// Frames that a read has not brought after this long are said to be out of reach, until they come.
        read_patience: TimeDelta = TimeDelta::ms(5000),
        /// After a seek, the tiles around the gaze go before the next frames for as long as this.
        sharpen_for: TimeDelta = TimeDelta::ms(700),
    }
}
