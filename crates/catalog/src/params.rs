//! The catalog's policy constants.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How often relays use the catalog's store, and how long they wait for each other.
    "catalog" {
        /// The least time between two writes of one relay's progress.
        min_interval: TimeDelta = TimeDelta::ms(50),
        /// The most. Only a cluster of over 350 relays comes to this.
        max_interval: TimeDelta = TimeDelta::ms(500),
        /// How many writes of progress all relays together make in a second.
        progress_per_second: f64 = 700.0,
        /// How many changed copies all relays together report in a second. The auditor prompts at
        /// most half as many repairs.
        reports_per_second: f64 = 500.0,
        /// How many records all relays together compare with their disks in a second. Rebuilds and
        /// drains are not held to this.
        scans_per_second: f64 = 3000.0,
        /// How often an idle relay shows that it runs, and looks for news.
        heartbeat: TimeDelta = TimeDelta::ms(1000),
        /// A relay without a heartbeat for this long is down: its copies are made anew, and it loses the
        /// auditor's lease. A mistake costs only spare copies.
        relay_timeout: TimeDelta = TimeDelta::ms(3000),
        /// How long a listing or a deletion waits for the store, or for a rebuild, before it fails.
        patience: TimeDelta = TimeDelta::ms(3000),
        /// A take whose record has not changed for this long is ended for its camera.
        seal_after: TimeDelta = TimeDelta::ms(120_000),
        /// An archived take whose record has not changed for this long is no longer audited.
        retire_after: TimeDelta = TimeDelta::ms(3_600_000),
        /// The time from one comparison of a whole disk with the catalog to the next.
        scan_interval: TimeDelta = TimeDelta::ms(3_600_000),
        /// The pause between two comparisons of the whole archive with the catalog.
        inspection_interval: TimeDelta = TimeDelta::ms(86_400_000),
    }
}

/// The time between one relay's turns, if `relays` share `per_second` turns equally.
pub(crate) fn spacing(relays: usize, per_second: f64) -> TimeDelta {
    TimeDelta::secs(relays as f64 / per_second)
}

/// The time between two writes of one relay's progress.
pub(crate) fn progress_interval(relays: usize) -> TimeDelta {
    let Params { min_interval, max_interval, progress_per_second, .. } = *params();
    spacing(relays, progress_per_second).min(max_interval).max(min_interval)
}
