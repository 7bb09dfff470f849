//! Notices that the relay's machine, or its control group, is running out of memory.

use std::sync::Weak;
use std::time::Duration;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use super::control::Control;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A tenth of the memory is kept for those who are in, and at most this much.
const MOST_KEPT_BYTES: u64 = 1 << 30;

/// One limit on the relay's memory, in bytes. The page cache counts as available.
#[derive(Clone, Copy, Debug)]
struct Limit {
    total: u64,
    available: u64,
}

impl Limit {
    fn is_short(self) -> bool {
        self.available < (self.total / 10).min(MOST_KEPT_BYTES)
    }
}

/// Reads the limits of this process.
struct Gauge(System);

impl Gauge {
    fn new() -> Result<Self, sysinfo::Error> {
        let (mut system, own) = (System::new()?, [sysinfo::get_current_pid()?]);
        let nothing = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&own), false, nothing);
        Ok(Self(system))
    }

    /// The machine's limit, and then that of the control group if there is one.
    fn read(&mut self) -> impl Iterator<Item = Limit> {
        self.0.refresh_memory();
        let machine = Limit { total: self.0.total_memory(), available: self.0.available_memory() };
        let group = self.0.processes().values().filter_map(|own| own.cgroup_limits()).map(|it| {
            Limit { total: it.total_memory, available: it.total_memory.saturating_sub(it.rss) }
        });
        std::iter::once(machine).chain(group)
    }
}

/// Runs for as long as the relay, and has it refuse newcomers while memory is short.
pub async fn watch(relay: Weak<Control>) -> Option<()> {
    let warn = |why: &sysinfo::Error| tracing::warn!("cannot see how much memory is left: {why}");
    let (mut gauge, mut was_short) = (Gauge::new().inspect_err(warn).ok(), false);
    loop {
        let is_short = gauge.as_mut().is_some_and(|it| it.read().any(Limit::is_short));
        let first = relay.upgrade()?.shards[0].clone();
        if is_short != was_short
            && first.act(move |_, shard, _| shard.set_short_of_memory(is_short)).is_ok()
        {
            was_short = is_short;
            match is_short {
                true => tracing::warn!("memory is short, so newcomers and new calls go elsewhere"),
                false => tracing::info!("memory is no longer short"),
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenth_of_a_small_memory_is_kept_and_a_gibibyte_of_a_large_one() {
        let is_short = |total: u64, available: u64| {
            Limit { total: total << 20, available: available << 20 }.is_short()
        };
        assert!(is_short(500, 49) && !is_short(500, 51));
        assert!(is_short(64_000, 1000) && !is_short(64_000, 1100));
        assert!(!is_short(0, 0), "a limit that cannot be read keeps everyone out");
    }

    #[test]
    fn the_gauge_reads_the_machine_and_follows_only_this_process() {
        let mut gauge = Gauge::new().unwrap();
        assert_eq!(gauge.0.processes().len(), 1);
        assert!(gauge.read().all(|it| 0 < it.available && it.available < it.total));
    }
}
