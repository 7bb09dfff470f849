//! The process that serves a catalog's folder to relays that have no supervisor.

use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::Context;
use panorelay_node::store::StoreServer;

use crate::signals::ASK_EVERY;

/// How long the catalog's own process waits for a relay, at its start and after the last has gone.
const LINGER: Duration = Duration::from_secs(1);

/// Serves a folder until no relay uses it. It does nothing if another process does that already.
///
/// It also ends if the folder is removed or replaced, so that all relays move to the new one together.
pub fn serve(folder: &Path) -> anyhow::Result<()> {
    let server = match StoreServer::start(folder) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
        server => {
            server.with_context(|| format!("cannot open the catalog {}", folder.display()))?
        }
    };
    let mut last_used = Instant::now();
    while last_used.elapsed() < LINGER && server.is_in_place() {
        thread::sleep(ASK_EVERY);
        if server.is_in_use() {
            last_used = Instant::now();
        }
    }
    Ok(())
}

/// Returns what starts a process to serve a catalog's folder. That process is in a group of its own,
/// so that it goes on for the other relays when this one is paused or stopped.
pub fn starter(folder: &Path) -> std::io::Result<impl Fn() + Send + Sync + use<>> {
    let (program, folder) = (env::current_exe()?, folder.to_owned());
    Ok(move || {
        let mut command = Command::new(&program);
        command.args(["catalog", "serve", "--"]).arg(&folder).stdin(Stdio::null()).process_group(0);
        thread::spawn(move || match command.output() {
            Ok(ended) if ended.stderr.is_empty() => {}
            Ok(ended) => tracing::error!("{}", String::from_utf8_lossy(&ended.stderr).trim()),
            Err(error) => tracing::error!(%error, "cannot start the catalog's process"),
        });
    })
}
