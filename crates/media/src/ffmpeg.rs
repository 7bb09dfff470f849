//! ffmpeg as a child process that never outlives its handle, and whose complaints are kept.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, ErrorKind};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, Once};
use std::thread::{self, JoinHandle};

use crate::{Error, child};

/// How many of its last lines are shown when it fails. The cause is seldom the very last.
const KEPT_LINES: usize = 3;

/// A running ffmpeg.
pub(crate) struct Ffmpeg {
    child: Child,
    complaints: Arc<Mutex<VecDeque<String>>>,
    lacks_memory: Arc<AtomicBool>,
    listener: Option<JoinHandle<()>>,
}

impl Ffmpeg {
    /// The start of every ffmpeg command line.
    pub fn command() -> Command {
        let mut command = Self::command_of("ffmpeg");
        command.arg("-nostdin");
        command
    }

    /// The start of a command line of any of ffmpeg's programs.
    pub fn command_of(program: &str) -> Command {
        let mut command = Command::new(program);
        command.args(["-loglevel", "level+error"]).stderr(std::process::Stdio::piped());
        // Debian's ffmpeg may load OpenBLAS, whose idle threads would use up a limit of memory.
        command.env("OPENBLAS_NUM_THREADS", "1");
        // glibc would map fresh memory for each large picture. Faulting that in takes ffmpeg's main thread
        // so long that 8K stops at 20 frames/s.
        let tunables = "glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=4000000000";
        command.env("GLIBC_TUNABLES", tunables);
        // Ctrl-C is for us, who then end ffmpeg.
        command.process_group(0);
        command
    }

    /// The option that sets how frames are timed: `-fps_mode` came in ffmpeg 5.1, and `-vsync` went in 9.
    pub fn fps_mode() -> &'static str {
        if Self::is_at_least_5_1() { "-fps_mode" } else { "-vsync" }
    }

    /// Has a thread ask for its version, so that the first decoder need not wait for the answer.
    pub fn ask_version_early() {
        static ASKED: Once = Once::new();
        ASKED.call_once(|| drop(thread::spawn(Self::is_at_least_5_1)));
    }

    /// Whether it has the options that came in version 5.1.
    pub fn is_at_least_5_1() -> bool {
        static HAS_FPS_MODE: LazyLock<bool> = LazyLock::new(|| {
            let help = Command::new("ffmpeg").args(["-h", "long"]).output();
            help.is_ok_and(|help| String::from_utf8_lossy(&help.stdout).contains("-fps_mode"))
        });
        *HAS_FPS_MODE
    }

    /// Whether it goes on turning pictures as the last one with an orientation said, as it does since 6.1.
    pub fn keeps_orientation() -> bool {
        static FILTERS_VERSION: LazyLock<Option<(u32, u32)>> = LazyLock::new(|| {
            let versions = Command::new("ffmpeg").arg("-version").output().ok()?;
            let versions = String::from_utf8_lossy(&versions.stdout);
            let mut numbers = versions.split_once("\nlibavfilter")?.1.split('.');
            let mut number = || numbers.next()?.trim().parse().ok();
            number().zip(number())
        });
        *FILTERS_VERSION >= Some((9, 12))
    }

    pub fn spawn(command: &mut Command) -> Result<Self, Error> {
        Self::spawn_logged(command, |_| ())
    }

    /// Like `spawn`, and has another thread give `read` each line of the log.
    pub fn spawn_logged(
        command: &mut Command,
        mut read: impl FnMut(&str) + Send + 'static,
    ) -> Result<Self, Error> {
        let mut child = child::spawn(command).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::NoFfmpeg,
            _ => Error::Ffmpeg(error.to_string()),
        })?;
        let stderr = BufReader::new(child.stderr.take().expect("piped by `command`"));
        let complaints = Arc::<Mutex<VecDeque<String>>>::default();
        let lacks_memory = Arc::<AtomicBool>::default();
        let (kept, has_lacked) = (complaints.clone(), lacks_memory.clone());
        let listener = thread::spawn(move || {
            for line in stderr.split(b'\n').map_while(Result::ok) {
                let line = String::from_utf8_lossy(&line);
                has_lacked.fetch_or(line.contains("_buffer() failed"), Ordering::Relaxed);
                read(&line);
                // The level follows the name and address of the part that wrote the line.
                let levels = ["[error] ", "[fatal] ", "[panic] "];
                let Some((_, text)) = levels.iter().find_map(|it| line.split_once(it)) else {
                    continue;
                };
                // Since version 7, these follow every failure, and would push its cause out.
                let echoes = ["Task finished", "Terminating thread", "Nothing was written"];
                // A decoder's copy of the packets fails on purpose for any codec but H.264.
                let is_of_copy = line.starts_with("[tee @")
                    || (line.starts_with("[flv @") && text.contains("compatible with"));
                // The search for a hardware decoder tries kinds that the machine lacks.
                let is_of_search =
                    line.starts_with("[AVHWDeviceContext @") || text.starts_with("Device creation");
                if is_of_copy || is_of_search || echoes.iter().any(|echo| text.starts_with(echo)) {
                    continue;
                }
                let last = &mut *kept.lock().expect("nothing panics with it");
                last.retain(|old| old != text.trim());
                last.push_back(text.trim().to_owned());
                last.drain(..last.len().saturating_sub(KEPT_LINES));
            }
        });
        Ok(Self { child, complaints, lacks_memory, listener: Some(listener) })
    }

    /// Whether a decoder has had no room for a picture. Its last lines then blame the stream.
    pub fn lacks_memory(&self) -> bool {
        self.lacks_memory.load(Ordering::Relaxed)
    }

    /// The last lines that it has written.
    pub fn complaints(&self) -> String {
        self.complaints.lock().expect("nothing panics with it").make_contiguous().join("; ")
    }

    /// Has it fail rather than take more memory than this.
    pub fn limit_memory(&self, bytes: usize) {
        child::limit_memory(&self.child, bytes);
    }

    /// Takes the standard input, for another thread to write to and to close.
    pub fn take_stdin(&mut self) -> Option<ChildStdin> {
        self.child.stdin.take()
    }

    /// Closes its standard input and waits for it. The error holds its own words.
    pub fn wait(&mut self) -> Result<(), Error> {
        let status = self.child.wait()?;
        self.listener.take().map(JoinHandle::join);
        match self.complaints() {
            _ if status.success() => Ok(()),
            words if words.is_empty() => Err(Error::Ffmpeg(status.to_string())),
            words => Err(Error::Ffmpeg(words)),
        }
    }
}

impl Drop for Ffmpeg {
    fn drop(&mut self) {
        // Both fail only if it has ended already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
