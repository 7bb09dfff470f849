//! Notices an export that hangs, so that it holds up no other and does not stay `working` for ever.

use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rustix::process::Pid;

/// How often an export is looked at.
pub const LOOK_EVERY: Duration = Duration::from_secs(5);
/// After so long without progress, the next export begins beside it.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(60);
const FAIL_AFTER: Duration = Duration::from_secs(600);

/// What changes while an export works.
#[derive(PartialEq)]
pub struct Activity {
    /// How much its process has read and written. Only Linux tells.
    transfers: String,
    /// When ffmpeg last wrote each file.
    written: Vec<SystemTime>,
}

impl Activity {
    /// That of the process which writes to this folder, if the system tells.
    pub fn read(process: Pid, folder: &Path) -> Option<Self> {
        let transfers = fs::read_to_string(format!("/proc/{}/io", process.as_raw_pid())).ok()?;
        let files = fs::read_dir(folder).into_iter().flatten().flatten();
        Some(Self { transfers, written: files.flat_map(|it| it.metadata()?.modified()).collect() })
    }
}

/// Holds the export's `turn` while its activity changes, and returns once it must count as failed.
/// `next_look` waits for [`LOOK_EVERY`], and then reads that activity.
pub async fn await_hang<A: PartialEq, F: Future<Output = Option<A>>>(
    turn: impl Sized,
    next_look: impl Fn() -> F,
) -> io::Error {
    let (mut turn, mut last, mut idle) = (Some(turn), None, Duration::ZERO);
    while idle < FAIL_AFTER {
        let now = next_look().await;
        idle = if now.is_some() && now == last { idle + LOOK_EVERY } else { Duration::ZERO };
        last = now;
        turn.take_if(|_| idle >= GIVE_WAY_AFTER);
    }
    io::Error::other("the export made no progress for ten minutes: ask for it again")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn an_export_that_stops_working_gives_way_and_later_fails() {
        let (turn, seconds) = (tokio::sync::Mutex::new(()), Cell::new(0));
        let works_for_an_hour = async || {
            seconds.set(seconds.get() + LOOK_EVERY.as_secs());
            assert_eq!(turn.try_lock().is_ok(), seconds.get() > 3660);
            Some(seconds.get().min(3600))
        };
        await_hang(turn.lock().await, works_for_an_hour).await;
        assert_eq!(seconds.get(), 4200);
    }
}
