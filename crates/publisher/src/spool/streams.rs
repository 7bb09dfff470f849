//! The logs of a call's streams, and the takes that are made of those which a crash has left.
//!
//! A log has the folder `CALL/NAME.stream`. The process that uses it has a lock on its `stream.json`.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use panorelay_client::camera::{self, Uploader};
use panorelay_media::{
    Backlog, Codec, Format, Input, InputTakes, LiveEncoder, Notice, Settings, Step, StreamLog,
};
use panorelay_node::clock;
use panorelay_node::keys::Keys;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{RecordMode, TakeSecret};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;
use serde::{Deserialize, Serialize};

use super::call::CallSpool;
use super::folder::{Spool, create_private, list};
use super::take::Destination;
use crate::config::Config;
use crate::report::Report;

const EXTENSION: &str = "stream";
const STATE_FILE: &str = "stream.json";

/// What `stream.json` holds.
#[derive(Serialize, Deserialize)]
#[serde(tag = "format")]
enum StateFile {
    #[serde(rename = "panorelay stream 1")]
    First { destination: Destination },
}

impl Spool {
    /// Begins the log of a stream that is to be recorded. None if the spool cannot be written, which
    /// the stream's publisher reports.
    pub fn log_stream(
        &self,
        call: &CallName,
        destination: Destination,
        fisheye_fov_deg: Option<f32>,
    ) -> Option<Arc<StreamLog>> {
        let name =
            format!("{:.16}.{EXTENSION}", blake3::hash(Keys::generate().as_bytes()).to_hex());
        let (folder, spool) = (self.folder().join(call.as_str()).join(name), self.clone());
        create_private(&folder).ok()?;
        let mut lock = File::create(folder.join("new")).ok()?;
        lock.lock().ok()?;
        lock.write_all(&serde_json::to_vec(&StateFile::First { destination }).ok()?).ok()?;
        fs::rename(folder.join("new"), folder.join(STATE_FILE)).ok()?;
        let has_room =
            move |bytes| bytes < spool.limit_bytes && spool.free_bytes().is_ok_and(|it| it > 0);
        let own = folder.clone();
        let on_end = move || _ = remove(&own, lock);
        StreamLog::start(folder, fisheye_fov_deg, Box::new(has_room), on_end).ok().map(Arc::new)
    }
}

/// Encodes into the spool what had arrived of a call's streams when their processes crashed, and was in
/// no take yet. Any publisher of the call then saves it. Says whether there was any.
pub fn encode_backlogs(config: &Config) -> anyhow::Result<bool> {
    let Some(spool) = &config.saving.spool else { return Ok(false) };
    let is_log = |path: &PathBuf| path.extension().is_some_and(|it| it == EXTENSION);
    let all = list(&spool.folder().join(config.call.as_str())).unwrap_or_default();
    let mut outcome = Ok(false);
    for folder in all.into_iter().filter(is_log).filter(|it| !spool.set_aside.lock().contains(it)) {
        match encode_log(config, spool, &folder) {
            Ok(has_encoded) => outcome = outcome.map(|earlier| earlier || has_encoded),
            Err(error) => {
                outcome = Err(error.context(format!("cannot record {}", folder.display())));
                spool.set_aside.lock().insert(folder);
            }
        }
    }
    outcome
}

fn encode_log(config: &Config, spool: &Spool, folder: &Path) -> anyhow::Result<bool> {
    let Some(lock) = adopt(folder)? else { return Ok(false) };
    let StateFile::First { destination } = serde_json::from_reader(&lock)?;
    if spool.is_shared && !destination.overlaps(&Destination::new(&config.entries, &config.token)) {
        (config.report)(Report::Notice(spool.leave_to_other_cluster(folder.into())));
        return Ok(false);
    }
    let backlogs = Backlog::find(folder)?;
    for backlog in &backlogs {
        let earlier = backlog.earlier_take().id.0;
        (config.report)(Report::Notice(format!(
            "Encoding the backlog that take {earlier} has left"
        )));
        let takes = CallSpool::new(spool.clone(), &config.call, destination.clone());
        spool_take(config, encoder(backlog, folder)?, takes)?;
    }
    remove(folder, lock)?;
    Ok(!backlogs.is_empty())
}

/// Locks a log, unless another process has it, is still making it, or has removed it.
fn adopt(folder: &Path) -> io::Result<Option<File>> {
    let path = folder.join(STATE_FILE);
    let lock = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        locked => Ok(locked.map(|()| path.exists().then_some(lock))?),
    }
}

fn remove(folder: &Path, _lock: File) -> io::Result<()> {
    // Half a log could be taken for one with a backlog.
    fs::remove_file(folder.join(STATE_FILE))?;
    fs::remove_dir_all(folder)?;
    // It fails, as it should, if the call has anything else there.
    folder.parent().map(fs::remove_dir);
    Ok(())
}

/// An encoder of a take like the one that a backlog follows. Its number, one higher, ranks it directly after that.
fn encoder(backlog: &Backlog, folder: &Path) -> anyhow::Result<LiveEncoder> {
    let (earlier, lenses) = (backlog.earlier_take(), backlog.fisheye_fov_deg());
    // The new take is noted in the same log, in case this process crashes too.
    let log = StreamLog::start(folder.into(), lenses, Box::new(|_| false), || ())?;
    let source = InputTakes::of_backlog(Input::of_backlog(backlog, log.into())?, lenses);
    let width = earlier.pictures.as_ref().context("its take has no pictures")?.width.into();
    let top_rate = earlier.level_rates.last().copied();
    let format = Format { layout: earlier.layout, width, fps: earlier.fps, top_rate };
    let settings = Settings { codec: Codec::of(earlier)?, keep_size: true, ..Settings::default() };
    let id = TakeId(earlier.id.0 + 1);
    let mut live = LiveEncoder::new(Box::new(source), format, id, settings, clock::now)?;
    live.encoder().record_origins();
    Ok(live)
}

/// Puts all that an encoder makes in the spool, as a camera without relays would.
fn spool_take(config: &Config, mut live: LiveEncoder, mut spool: CallSpool) -> anyhow::Result<()> {
    let camera = camera::Config {
        entries: Vec::new(),
        call: config.call.clone(),
        token: config.token.clone(),
        take: Take { sound: true, ..live.encoder().take().clone() },
        secret: TakeSecret::new(Keys::generate().as_bytes()),
        record: RecordMode::Fit,
    };
    let mut uploader = Uploader::new(clock::now(), &camera);
    loop {
        match live.step()? {
            Step::Frame(units) => {
                units.into_iter().for_each(|unit| uploader.push(clock::now(), &Arc::new(unit)));
                uploader.decide_all();
                write(clock::now(), &mut uploader, &mut spool)?;
            }
            Step::Notice(lost @ Notice::Lost(_)) => {
                (config.report)(Report::Warning(lost.to_string()))
            }
            Step::Notice(_) | Step::Overtaken => {}
            Step::End => {
                let next_checkpoint = clock::now() + camera::params::params().checkpoint_interval;
                return write(next_checkpoint, &mut uploader, &mut spool);
            }
        }
    }
}

fn write(now: Time, uploader: &mut Uploader, spool: &mut CallSpool) -> anyhow::Result<()> {
    for (key, request) in Vec::from_iter(uploader.spool_requests(now)) {
        spool.serve(&key, request).into_iter().for_each(|event| uploader.on_spool(now, event));
    }
    ensure!(spool.problems.is_empty(), spool.problems.join("; "));
    Ok(())
}
