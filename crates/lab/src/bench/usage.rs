//! What a process has used, by the operating system's account.

use std::fs::read_to_string;

/// One process at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    /// User and system time since it started, its ended threads' included.
    pub cpu_s: f64,
    /// The most memory that it has had resident.
    pub peak_mib: u64,
}

impl Usage {
    /// Reads a process's usage; none if it is gone.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The process's name, before these fields, may hold anything. See proc_pid_stat(5): fields
        // 14 and 15.
        let mut ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).map(str::parse::<u64>);
        let ticks = ticks.next()?.ok()? + ticks.next()?.ok()?;
        let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        let peak_kib: u64 = peak.split_whitespace().next()?.parse().ok()?;
        let cpu_s = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { cpu_s, peak_mib: peak_kib.div_ceil(1024) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_and_memory_are_counted() {
        let usage = || Usage::of(std::process::id()).unwrap();
        let before = usage();
        let memory = std::hint::black_box(vec![1_u8; 64 << 20]);
        // Never ends if the wrong fields are read.
        while usage().cpu_s < before.cpu_s + 0.05 {}
        assert!(usage().peak_mib >= (memory.len() >> 20) as u64);
    }
}
