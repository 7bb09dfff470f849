//! The logs of a call's streams, and the takes that are made of those which a crash has left.
//!
//! A log has the folder `CALL/NAME.stream`. The process that uses it has a lock on its `stream.json`.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use panorelay_client::camera::{self, Uploader};
use panorelay_media::{
    Backlog, Codec, Error, Format, Input, InputTakes, LiveEncoder, LogFolder, LogSetup, Notice,
    Opening, Settings, Source, Step, StreamLog, VoiceInbox,
};
use panorelay_node::clock;
use panorelay_node::keys::Keys;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{RecordMode, StreamId, TakeSecret};
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::call::CallSpool;
use super::claims::Claims;
use super::folder::{
    CLUSTER_FILE, STREAM_STATE_FILE, Spool, create_private, list, stream_began_ms, take_number,
};
use super::order::{claim_number, continued_by};
use super::take::Destination;
use super::unchecked;
use crate::config::Config;
use crate::ending::{Unfinished, combine};
use crate::report::Report;

const EXTENSION: &str = "stream";

/// The spool has no room for more of a backlog's frames.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Full(String);

/// What `stream.json` holds.
#[derive(Serialize, Deserialize)]
#[serde(tag = "format")]
enum StateFile {
    #[serde(rename = "panorelay stream 1")]
    First { destination: Destination },
}

impl Spool {
    /// Begins the log of a stream that is to be recorded. It does not wait for the disk.
    /// With an `unchecked_key`, a backlog is encoded only once that has been [found good](Self::check_keys).
    pub fn log_stream(
        &self,
        call: &CallName,
        destination: Destination,
        setup: LogSetup,
        unchecked_key: Option<String>,
    ) -> io::Result<Arc<StreamLog>> {
        let name =
            format!("{:.16}.{EXTENSION}", blake3::hash(Keys::generate().as_bytes()).to_hex());
        let path = self.folder().join(call.as_str()).join(name);
        let folder =
            NewLog { spool: self.clone(), path, destination, unchecked_key, lock: OnceLock::new() };
        let (log, mut markers) = (StreamLog::start(folder, setup)?, self.markers.lock());
        markers.retain(|it| !it.is_gone());
        markers.push(log.marker());
        Ok(log)
    }
}

/// The folder of a stream that is arriving.
struct NewLog {
    spool: Spool,
    path: PathBuf,
    destination: Destination,
    unchecked_key: Option<String>,
    /// Its `stream.json`, once that has been made.
    lock: OnceLock<File>,
}

impl NewLog {
    fn create(&self) -> io::Result<()> {
        if self.lock.get().is_none() {
            create_private(&self.path)?;
            self.unchecked_key.iter().try_for_each(|key| unchecked::mark(&self.path, key))?;
            let mut lock = File::create(self.path.join("new"))?;
            lock.lock()?;
            let destination = self.destination.clone();
            lock.write_all(&serde_json::to_vec(&StateFile::First { destination })?)?;
            fs::rename(self.path.join("new"), self.path.join(STREAM_STATE_FILE))?;
            _ = self.lock.set(lock);
            self.spool.cluster.lock().logs.insert(self.path.clone(), Vec::new());
        }
        Ok(())
    }
}

impl LogFolder for NewLog {
    fn path(&self) -> &Path {
        &self.path
    }

    fn prepare(&self, bytes: u64) -> io::Result<()> {
        let prepared = self.create().and_then(|()| self.spool.check_room(bytes, 1));
        prepared.map_err(|error| io::Error::other(self.spool.describe(&error)))
    }

    fn close(&self) {
        self.spool.cluster.lock().logs.remove(&self.path);
        _ = remove(&self.path);
    }
}

/// The folder of a log that a crash has left, in which takes are only noted.
struct LeftLog(PathBuf);

impl LogFolder for LeftLog {
    fn path(&self) -> &Path {
        &self.0
    }

    fn prepare(&self, _bytes: u64) -> io::Result<()> {
        Ok(())
    }

    fn close(&self) {}
}

/// Encodes into the spool what had arrived of a call's streams when their processes crashed, and no
/// take had kept. Any publisher of the call then saves it. Says whether there was any.
pub fn encode_backlogs(config: &Config) -> anyhow::Result<bool> {
    let Some(spool) = &config.saving.spool else { return Ok(false) };
    let is_log = |path: &PathBuf| path.extension().is_some_and(|it| it == EXTENSION);
    let mut all =
        Vec::from_iter(list(&spool.folder().join(config.call.as_str())).unwrap_or_default());
    let mut numbers = BTreeSet::from_iter(all.iter().filter_map(|it| take_number(it)));
    all.retain(|folder| !unchecked::is_marked(folder));
    // Several connections may have fed one take, and their backlogs are numbered on from it in turn.
    all.sort_by_cached_key(|folder| stream_began_ms(folder));
    let (mut outcome, (losses, lost)) = (Ok(false), mpsc::channel());
    for folder in all.into_iter().filter(is_log).filter(|it| !spool.set_aside.lock().contains(it)) {
        match encode_log(config, spool, &folder, &mut numbers, &losses) {
            Ok(has_encoded) => outcome = outcome.map(|earlier| earlier || has_encoded),
            // The rest is encoded once relays have saved enough to make room.
            Err(error) if error.is::<Full>() => {
                outcome =
                    Err(anyhow::Error::new(Unfinished::LeftAlone(vec![folder])).context(error));
            }
            Err(error) => {
                outcome = Err(error.context(format!("cannot record {}", folder.display())));
                spool.set_aside.lock().insert(folder);
            }
        }
    }
    match lost.try_iter().sum() {
        0 => outcome,
        lost => combine(outcome.map(drop), Err(Unfinished::Unrecorded(lost).into())).map(|()| true),
    }
}

/// `losses` is told how many pictures each backlog has lost.
fn encode_log(
    config: &Config,
    spool: &Spool,
    folder: &Path,
    numbers: &mut BTreeSet<u64>,
    losses: &Sender<u64>,
) -> anyhow::Result<bool> {
    let Some(lock) = adopt(folder)? else { return Ok(false) };
    let own = Destination::new(&config.entries, &config.token);
    let (destination, is_foreign) = match read_destination(&lock)? {
        Some(destination) => (destination.clone(), !destination.overlaps(&own)),
        None => (own, Opening::find(folder)?.is_some() || !Backlog::find(folder)?.is_empty()),
    };
    if spool.is_shared && is_foreign {
        (config.report)(Report::Notice(spool.leave_to_other_cluster(folder.into())));
        return Ok(false);
    }
    let cluster = cluster_of(spool, folder)?;
    if let Some(opening) = Opening::find(folder)? {
        let log = StreamLog::start(LeftLog(folder.into()), opening.setup)?;
        match opening.restore(folder, log) {
            Err(Error::Unreadable(why)) => (config.report)(Report::Notice(format!(
                "Nothing can be recorded of the start of a pipe: {why}"
            ))),
            restored => restored?,
        }
    }
    let mut backlogs = Backlog::find(folder)?;
    let encoded = backlogs.iter_mut().try_for_each(|backlog| {
        backlog.take = claim_number(numbers, backlog.take);
        let takes = CallSpool::new(spool.clone(), &config.call, destination.clone())
            .for_backlog(cluster.clone());
        encode_backlog(config, backlog, folder, takes, losses.clone())
    });
    StreamLog::await_closing();
    encoded?;
    spool.check_encoded(folder);
    remove(folder)?;
    Ok(!backlogs.is_empty())
}

/// Whom a log's stream was being sent to. None if the power failed before the log's first sync.
fn read_destination(state: &File) -> io::Result<Option<Destination>> {
    if state.metadata()?.len() == 0 {
        return Ok(None);
    }
    let StateFile::First { destination } = serde_json::from_reader(state)?;
    Ok(Some(destination))
}

/// The numbers of the cluster that a log is meant for. A spool that was named is meant for any.
fn cluster_of(spool: &Spool, log: &Path) -> io::Result<Vec<u64>> {
    match fs::read(log.join(CLUSTER_FILE)) {
        Ok(json) if spool.is_shared => Ok(serde_json::from_slice(&json)?),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(Vec::new()),
    }
}

fn encode_backlog(
    config: &Config,
    backlog: &Backlog,
    folder: &Path,
    spool: CallSpool,
    losses: Sender<u64>,
) -> anyhow::Result<()> {
    spool.check_room_for_segment().map_err(Full)?;
    let what = match backlog.earlier_take() {
        Some(take) => format!("the backlog that take {} has left", take.id.0),
        None => "the start of a stream that had no take yet".into(),
    };
    // The new take is noted in the same log, in case this process crashes too.
    let log = StreamLog::start(LeftLog(folder.into()), backlog.setup)?;
    let input = match Input::of_backlog(backlog, log.clone()) {
        Err(Error::Unreadable(why)) if backlog.may_be_empty()? => {
            (config.report)(Report::Notice(format!("Nothing can be recorded of {what}: {why}")));
            return Ok(());
        }
        input => input?,
    };
    input.account().demand_all(move |balance, _| _ = losses.send(balance.lost));
    (config.report)(Report::Notice(format!("Encoding {what}")));
    let (mut live, now) = (encoder(backlog, input)?, clock::now());
    let claims = Claims::of_backlog(backlog, &log, now);
    live.record_voices(VoiceInbox::of_backlog(backlog, now));
    let continues = backlog.earlier_take().map(|take| take.id).or_else(|| continued_by(folder));
    spool_take(config, live, backlog.setup.stream, continues, spool, claims)
}

/// Locks a log, unless another process has it, is still making it, or has removed it.
pub(super) fn adopt(folder: &Path) -> io::Result<Option<File>> {
    let path = folder.join(STREAM_STATE_FILE);
    let lock = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        locked => Ok(locked.map(|()| path.exists().then_some(lock))?),
    }
}

pub(super) fn remove(folder: &Path) -> io::Result<()> {
    // Half a log could be taken for one with a backlog.
    fs::remove_file(folder.join(STREAM_STATE_FILE))?;
    fs::remove_dir_all(folder)?;
    // It fails, as it should, if the call has anything else there.
    folder.parent().map(fs::remove_dir);
    Ok(())
}

/// An encoder of a take like the one that a backlog follows, or of a usual one.
fn encoder(backlog: &Backlog, input: Input) -> anyhow::Result<LiveEncoder> {
    let width = input.size().width.min(backlog.setup.max_width);
    let mut format = Format { layout: Layout::DEFAULT, width, fps: input.fps(), top_rate: None };
    let mut settings = Settings { keep_size: true, ..Settings::default() };
    if let Some(earlier) = backlog.earlier_take() {
        let width = earlier.pictures.as_ref().context("its take has no pictures")?.width.into();
        let top_rate = earlier.level_rates.last().copied();
        format = Format { layout: earlier.layout, width, top_rate, ..format };
        settings.codec = Codec::of(earlier)?;
    } else if format.check().is_err() {
        // Its publisher had another grid, or crashed before it could refuse the stream.
        format.layout = Layout::grid(Projection::Erp, 1, 1);
    }
    let source = Box::new(InputTakes::of_backlog(input, backlog.setup.optics()));
    let mut live = LiveEncoder::new(source, format, backlog.take, settings, clock::now)?;
    live.encoder().record_origins();
    Ok(live)
}

/// Puts all that an encoder makes in the spool, as a camera without relays would.
fn spool_take(
    config: &Config,
    mut live: LiveEncoder,
    stream: Option<StreamId>,
    continues: Option<TakeId>,
    mut spool: CallSpool,
    mut claims: Claims,
) -> anyhow::Result<()> {
    let camera = camera::Config {
        entries: Default::default(),
        call: config.call.clone(),
        token: config.token.clone(),
        take: Take { sound: true, ..live.encoder().take().clone() },
        secret: TakeSecret::new(Keys::generate().as_bytes()),
        record: RecordMode::Fit,
        stream,
    };
    let mut uploader = Uploader::new(clock::now(), &camera);
    continues.into_iter().for_each(|take| uploader.continue_take(take));
    let earlier_bytes = spool.bytes_on_disk();
    let outcome = loop {
        match live.step()? {
            Step::Frame(units) => {
                let bytes = units.iter().map(|unit| unit.bytes.len() as u64).sum::<u64>();
                if let Err(why) = spool.check_room(earlier_bytes, bytes) {
                    break Err(Full(why).into());
                }
                let ingredients = live.take_ingredients();
                if let Some(time_s) = ingredients.stream_time_s {
                    uploader.note_stream_time(TimeDelta::secs(time_s));
                }
                claims.add_frame(&units, ingredients);
                units.into_iter().for_each(|unit| uploader.push(clock::now(), &Arc::new(unit)));
                uploader.decide_all();
                write(clock::now(), &mut uploader, &mut spool)?;
                claims.release(|_| Some(uploader.first_in_memory()));
            }
            Step::Notice(lost @ Notice::Lost(_)) => {
                (config.report)(Report::Warning(lost.to_string()))
            }
            Step::Notice(_) | Step::Overtaken => {}
            Step::End => break Ok(()),
        }
    };
    let next_checkpoint = clock::now() + camera::params::params().checkpoint_interval;
    write(next_checkpoint, &mut uploader, &mut spool).and(outcome)
}

fn write(now: Time, uploader: &mut Uploader, spool: &mut CallSpool) -> anyhow::Result<()> {
    for (key, request) in Vec::from_iter(uploader.spool_requests(now)) {
        spool.serve(&key, request).into_iter().for_each(|event| uploader.on_spool(now, event));
    }
    ensure!(spool.problems.is_empty(), spool.problems.join("; "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use panorelay_client::camera::{SpoolRequest, TakeState};
    use panorelay_proto::recording::Manifest;

    use super::*;

    fn publisher(spool: &Spool, port: u16, token: &str) -> CallSpool {
        let destination = Destination::new(&vec![([127, 0, 0, 1], port).into()].into(), token);
        CallSpool::new(spool.clone(), &"hall".parse().unwrap(), destination)
    }

    fn begin_take(takes: &mut CallSpool, cluster: Vec<u64>) {
        let manifest = Manifest::new("hall".parse().unwrap(), panorelay_proto::sample::take());
        let (secret, ticket, end, unsaved, unconfirmed, unconfirmed_by_level, needed) =
            Default::default();
        let key = manifest.key();
        let state = TakeState {
            manifest,
            secret,
            ticket,
            cluster,
            end,
            unsaved,
            unconfirmed,
            unconfirmed_by_level,
            filming: Default::default(),
        };
        takes.serve(&key, SpoolRequest::Checkpoint { state: state.into(), needed, sync: false });
    }

    #[test]
    fn a_take_in_the_spool_names_the_one_that_an_earlier_process_began() {
        let folder = tempfile::TempDir::new().unwrap();
        let spool = Spool::open(folder.path().into(), u64::MAX).unwrap();
        let attributes =
            rustix::fs::setxattr(folder.path(), "user.test", b"1", rustix::fs::XattrFlags::empty());
        if attributes == Err(rustix::io::Errno::NOTSUP) {
            return println!("skipped: this file system has no extended attributes");
        }
        // A user's own spool has no folder before its first take.
        fs::remove_dir(folder.path()).unwrap();
        spool.begin_take(&"hall".parse().unwrap(), TakeId(999));
        begin_take(&mut publisher(&spool, 1, ""), Vec::new());
        assert_eq!(publisher(&spool, 1, "").adopt()[0].state.manifest.follows, Some(TakeId(999)));
    }

    #[test]
    fn only_the_streams_from_before_an_end_continue_the_take_that_it_ended() {
        let folder = tempfile::TempDir::new().unwrap();
        let spool = Spool::open(folder.path().into(), u64::MAX).unwrap();
        let log = |name| {
            let (path, destination) =
                (folder.path().join(name), Destination::new(&Default::default(), ""));
            let log = NewLog {
                spool: spool.clone(),
                path,
                destination,
                unchecked_key: None,
                lock: OnceLock::new(),
            };
            log.prepare(0).map(|()| log.path).unwrap()
        };
        let (before, other) = (log("hall/before"), log("yard/other"));
        spool.end_visit(&"hall".parse().unwrap(), Some(TakeId(7)));
        let continued = [before, other, log("hall/after")].map(|it| continued_by(&it));
        assert_eq!(continued, [Some(TakeId(7)), None, None]);
    }

    #[test]
    fn a_log_that_lost_power_before_its_first_sync_is_removed_and_fails_nothing() {
        for is_shared in [false, true] {
            let folder = tempfile::TempDir::new().unwrap();
            let mut spool = Spool::open(folder.path().into(), u64::MAX).unwrap();
            spool.is_shared = is_shared;
            let log = folder.path().join("hall/cut.stream");
            create_private(&log).unwrap();
            for name in [STREAM_STATE_FILE, "setup.json", "0.pieces"] {
                File::create(log.join(name)).unwrap();
            }
            let config = Config {
                entries: Default::default(),
                trust: panorelay_node::tls::Trust::loopback(),
                call: "hall".parse().unwrap(),
                token: String::new(),
                renew_token: Box::new(|| None),
                record: RecordMode::Top,
                stream: StreamId::new(&[1]),
                saving: crate::Saving { spool: Some(spool.clone()), patience: TimeDelta::ZERO },
                should_stop: Box::new(|| false),
                age: TimeDelta::ZERO,
                on_superseded: None,
                has_successor: Box::new(|| false),
                report: Box::new(drop),
            };
            assert_eq!(spool.beginnings_ms(&config.call).len(), 1);
            assert!(!encode_backlogs(&config).unwrap());
            assert_eq!(spool.calls(), []);
        }
    }

    #[test]
    fn backlogs_that_follow_one_take_get_numbers_of_their_own() {
        let mut numbers = BTreeSet::from([7, 9]);
        assert_eq!([8; 2].map(|it| claim_number(&mut numbers, TakeId(it)).0), [8, 10]);
    }

    #[test]
    fn a_take_that_is_made_of_a_backlog_belongs_to_the_cluster_that_its_stream_was_sent_to() {
        let folder = tempfile::TempDir::new().unwrap();
        let [live, mut later] =
            ["live", "later"].map(|it| Spool::open(folder.path().join(it), u64::MAX).unwrap());
        later.is_shared = true;
        let (path, destination) =
            (live.folder().join("log"), Destination::new(&Default::default(), ""));
        let log = NewLog {
            spool: live.clone(),
            path,
            destination,
            unchecked_key: None,
            lock: OnceLock::new(),
        };
        log.prepare(0).unwrap();
        begin_take(&mut publisher(&live, 1, ""), vec![7]);

        let cluster = cluster_of(&later, &log.path).unwrap();
        begin_take(&mut publisher(&later, 1, "").for_backlog(cluster), Vec::new());
        assert_eq!(publisher(&later, 1, "").adopt()[0].state.cluster, [7]);
    }
}
