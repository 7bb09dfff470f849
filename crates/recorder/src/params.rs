//! The recorder's policy constants.

use panorelay_proto::quantity::TimeDelta;

panorelay_proto::params! {
    /// When a recorder syncs, replicates and archives.
    "recorder" {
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
        /// How many takes all surveys together may go through in one tick.
        surveyed_per_tick: usize = 512,
    }
}
