//! The camera's constants.

use panorelay_proto::quantity::TimeDelta;

panorelay_proto::params! {
    /// How a camera fits its tracks into its uplink, and chooses its homes.
    "camera" {
        /// Minimum time between two versions of the catalog.
        catalog_interval: TimeDelta = TimeDelta::ms(200),
        /// Minimum time before a version of the catalog in which only bitrates and errors differ.
        catalog_figures_interval: TimeDelta = TimeDelta::ms(1000),
        /// The share by which a bitrate or an error must change to be worth a new version.
        catalog_tolerance: f64 = 0.2,
        /// The time over which a track's bitrate is averaged: several keyframe intervals.
        bitrate_window: TimeDelta = TimeDelta::ms(4000),
    }
}
