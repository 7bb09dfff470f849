//! Measures what the relay's process uses of the CPU, and the most that it could have: its control
//! group's quota, or its part of the cores that it may run on.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::Weak;

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay::admission::ProcessLoad;

use super::control::Control;
use crate::clock;
use crate::thread_stats::LOAD_WINDOW;

/// The kernel's work on packets, a tunnel and a virtual machine's host all grow with a relay's traffic.
/// Together they have taken up to this many times the relay's own time, and what is beyond that is unrelated.
const MOST_ATTENDANT_WORK: f64 = 2.0;
/// A relay that uses less than this share of its cores cannot yet tell what grows with its traffic.
const TELLING_SHARE: f64 = 0.1;
/// A process that uses this share of what it may have has no CPU left for a thread that needs more.
const FULL_SHARE: f64 = 0.85;
/// A shorter wait for a shard harms no viewer, and a pause of the recorder delays saving.
const PRESSING_LAG: TimeDelta = TimeDelta::ms(15);
/// The recorder keeps a third of the time, so saving goes on.
const MOST_GIVING_WAY: f64 = 2.0;
/// By how much that falls at each look. Repair that has been held back is still there, and would make the shard late again.
const EASING: f64 = 0.5;
/// Linux's `USER_HZ`.
const TICKS_PER_SECOND: f64 = 100.0;

/// How many of its `cores` a process could have, if it uses `own` of them and all work uses `busy`.
fn part_of(cores: f64, own: f64, busy: f64) -> f64 {
    let scale = own.max(cores * TELLING_SHARE);
    cores * scale / (scale + (busy - own).clamp(0.0, scale * MOST_ATTENDANT_WORK))
}

/// Linux's files, which tests replace.
struct System {
    root: PathBuf,
}

impl System {
    fn read(&self, path: impl AsRef<Path>) -> Option<String> {
        read_to_string(self.root.join(path)).ok()
    }

    /// The lowest quota of the process's control group and those above it, in cores.
    fn quota(&self) -> Option<f64> {
        let groups = self.read("proc/self/cgroup")?;
        let quotas = groups.lines().flat_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            let is_v1 = controllers.split(',').any(|it| it == "cpu");
            let mount = Path::new(if is_v1 { "sys/fs/cgroup/cpu" } else { "sys/fs/cgroup" });
            // In a container the group itself may be mounted there, which is then found as the topmost.
            let folders = Path::new(path.trim_start_matches('/')).ancestors();
            let folders = folders.filter(move |_| is_v1 || controllers.is_empty());
            Some(folders.filter_map(move |it| self.quota_in(&mount.join(it), is_v1)))
        });
        quotas.flatten().min_by(f64::total_cmp)
    }

    fn quota_in(&self, folder: &Path, is_v1: bool) -> Option<f64> {
        let read = |name| self.read(folder.join(name));
        let text = match is_v1 {
            true => read("cpu.cfs_quota_us")? + " " + &read("cpu.cfs_period_us")?,
            false => read("cpu.max")?,
        };
        // A group without a quota says -1 or `max`.
        let mut numbers = text.split_whitespace().map(|it| it.parse::<u64>().ok());
        Some(numbers.next()?? as f64 / numbers.next()?? as f64)
    }

    /// The numbers of the cores that the process may run on.
    fn cores(&self) -> Option<Vec<usize>> {
        let status = self.read("proc/self/status")?;
        let list = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed_list:"))?;
        let ranges = list.trim().split(',').filter_map(|range| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            Some(first.parse().ok()?..=last.parse().ok()?)
        });
        Some(ranges.flatten().collect())
    }

    /// How many of those cores are online, and for how many ticks they have been free in all.
    fn idleness(&self) -> Option<(usize, u64)> {
        let (cores, stat) = (self.cores()?, self.read("proc/stat")?);
        let idle = Vec::from_iter(stat.lines().filter_map(|line| {
            let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
            cores.binary_search(&core.parse().ok()?).ok()?;
            let counts = Vec::from_iter(counts.split(' ').map_while(|it| it.parse::<u64>().ok()));
            // Work of a low priority, such as an export's, makes way for the relay.
            let &[_user, nice, _system, idle, iowait, ..] = &counts[..] else { return None };
            Some(nice + idle + iowait)
        }));
        (!idle.is_empty()).then(|| (idle.len(), idle.iter().sum()))
    }
}

/// The totals at one moment.
#[derive(Clone, Copy)]
struct Reading {
    at: Time,
    /// How long the process has run.
    ran: TimeDelta,
    /// As from [`System::idleness`].
    idleness: Option<(usize, u64)>,
}

impl Reading {
    fn take(system: &System) -> Self {
        let ran = clock::process_ran();
        Self { at: clock::now(), ran, idleness: system.idleness() }
    }

    /// The cores that the process has used since the `last`, and those that it could have had but for a quota.
    fn since(self, last: Self) -> (f64, f64) {
        let span = self.at - last.at;
        let own = (self.ran - last.ran) / span;
        let part = match self.idleness.zip(last.idleness) {
            Some(((cores, idle), (same, before))) if cores == same => {
                let idle_s = idle.saturating_sub(before) as f64 / TICKS_PER_SECOND;
                part_of(cores as f64, own, cores as f64 - idle_s / span.as_secs())
            }
            _ => std::thread::available_parallelism().map_or(1, usize::from) as f64,
        };
        (own, part)
    }
}

/// For how many times its work the recorder should pause, given the `last` answer and the shards' longest `lag`.
///
/// The kernel shares a core equally among threads, so repair would take a late shard's. A lower priority would
/// not do: it has no effect under a quota on several cores, and would put tiles and other programs before saving.
fn giving_way(last: f64, load: ProcessLoad, lag: TimeDelta) -> f64 {
    let is_full = load.shards + load.rest > load.allowed * FULL_SHARE;
    if is_full && lag > PRESSING_LAG { MOST_GIVING_WAY } else { (last - EASING).max(0.0) }
}

/// Runs for as long as the relay. It keeps the first shard told, and has the recorder give way to late shards.
pub async fn watch(relay: Weak<Control>) -> Option<()> {
    let system = System { root: "/".into() };
    let (mut last, mut gives_way) = (Reading::take(&system), 0.0);
    loop {
        tokio::time::sleep(clock::duration(LOAD_WINDOW)).await;
        let (reading, relay) = (Reading::take(&system), relay.upgrade()?);
        let (own, part) = reading.since(std::mem::replace(&mut last, reading));
        let loads = relay.shards.iter().map(|shard| shard.stats().load());
        let load = ProcessLoad {
            shards: loads.clone().map(|it| (it.ran - it.accepting).max(0.0)).sum(),
            rest: own - loads.clone().map(|it| it.ran).sum::<f64>(),
            allowed: system.quota().map_or(part, |quota| quota.min(part)),
        };
        relay.shards[0].act(move |_, shard, _| shard.set_process_load(load)).ok();
        gives_way =
            giving_way(gives_way, load, loads.filter_map(|it| it.lag).max().unwrap_or_default());
        relay.recorder.give_way(gives_way);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls `look` with a system that has only these files.
    fn with<T>(files: &[(&str, &str)], look: impl Fn(&System) -> T) -> T {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        look(&System { root: root.path().into() })
    }

    #[test]
    fn the_quota_is_the_lowest_of_a_group_and_those_above_it_in_either_version() {
        let second = [
            ("proc/self/cgroup", "0::/pods/relay\n"),
            ("sys/fs/cgroup/pods/relay/cpu.max", "max 100000\n"),
            ("sys/fs/cgroup/pods/cpu.max", "150000 100000\n"),
            ("sys/fs/cgroup/cpu.max", "400000 100000\n"),
        ];
        assert_eq!(with(&second, System::quota), Some(1.5));
        assert_eq!(with(&second[..2], System::quota), None);
        // The container sees its own group at the top, under none of its names.
        let first = |quota| {
            let files = [
                ("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/a1\n0::/\n"),
                ("sys/fs/cgroup/cpu/cpu.cfs_quota_us", quota),
                ("sys/fs/cgroup/cpu/cpu.cfs_period_us", "5000\n"),
            ];
            with(&files, System::quota)
        };
        assert_eq!(["2000\n", "-1\n"].map(first), [Some(0.4), None]);
    }

    #[test]
    fn only_the_cores_that_it_may_use_count_and_what_a_host_takes_is_not_idle() {
        let stat = "cpu  9 9 9 999 9 9 9 9\ncpu0 1 1 1 500 1 1 1 1\ncpu1 1 2 3 40 5 6 7 800\n\
            cpu3 0 0 0 10 0 0 0 0\nintr 1 2 3 4 5\n";
        let files = [("proc/self/status", "Cpus_allowed_list:\t1-3,7\n"), ("proc/stat", stat)];
        assert_eq!(with(&files, System::idleness), Some((2, 57)));
    }

    #[test]
    fn a_tunnel_counts_against_a_relay_and_a_busy_neighbour_only_in_part() {
        let part = |cores: usize, own: f64, busy: f64| {
            let last = Reading { at: Time(0), ran: TimeDelta::ZERO, idleness: Some((cores, 0)) };
            let idle = ((cores as f64 - busy) * TICKS_PER_SECOND).round() as u64;
            let (at, ran) = (Time(1_000_000), TimeDelta::secs(own));
            let (_, part) = Reading { at, ran, idleness: Some((cores, idle)) }.since(last);
            (part * 10.0).round() / 10.0
        };
        assert_eq!([part(2, 1.2, 1.2), part(2, 0.56, 1.4)], [2.0, 0.8]);
        assert_eq!([part(16, 0.01, 0.03), part(30, 0.5, 30.0)], [15.8, 10.0]);
    }

    #[test]
    fn the_recorder_gives_way_only_to_a_late_shard_in_a_full_process_and_comes_back_by_degrees() {
        let after = |last, rest, lag_ms| {
            giving_way(last, ProcessLoad { shards: 0.4, rest, allowed: 1.0 }, TimeDelta::ms(lag_ms))
        };
        assert_eq!([after(0.0, 0.6, 20), after(0.0, 0.6, 3), after(0.0, 0.2, 20)], [2.0, 0.0, 0.0]);
        assert_eq!(after(2.0, 0.3, 3), 1.5);
    }
}
