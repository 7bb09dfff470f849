//! The constants of the ingest's policies.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// Whom an ingest admits, and how long it waits for them.
    "ingest" {
        /// A call ends when its camera has given no picture for this long: a minute, and the time
        /// that a camera takes to notice and to connect again.
        reconnect_timeout: TimeDelta = TimeDelta::secs(75.0),
        /// Pixels a second that one core tiles, with room for busy footage.
        tiled_pixel_rate: f64 = 30e6,
        /// Pixels a second that one core decodes.
        decoded_pixel_rate: f64 = 200e6,
        /// Pixels a second that one core recolours or reprojects.
        converted_pixel_rate: f64 = 70e6,
        /// A stream is narrowed to fit the free cores, but is refused rather than go below this width.
        min_width: u32 = 1280,
        /// A faster stream is thinned to a whole fraction of its frame rate.
        max_fps: f64 = 40.0,
        /// A front gives up a tiler that is silent for this long, if a standby can take over.
        standby_patience: TimeDelta = TimeDelta::ms(150),
        /// A call without a standby is given one once no relay has answered its tiler for this long.
        stranded_patience: TimeDelta = TimeDelta::secs(2.0),
        /// Unless its owner decides, a call has a standby once so many viewers look at one tile.
        standby_viewers: u32 = 20,
        /// So it has if its camera's picture is wider than this, since another tiler would take over a second to start.
        standby_width: u32 = 4096,
        /// The least that SRT may take to repair a loss: libsrt's default. A long path gets more, and a camera may ask for it.
        srt_latency: TimeDelta = TimeDelta::ms(120),
    }
}
