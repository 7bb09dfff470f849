//! A relay's recorder on its own thread and port, joined to its disk and to the shards.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crossbeam_channel::Sender;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::CameraId;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_recorder::{ArchiveEvent, DiskEvent, Recorder};
use panorelay_relay::{EgressBucket, Shard};

use super::archive::{Archive, ArchiveService};
use super::disk::Disk;
use super::probe::Probes;
use super::store::Store;
use crate::clock;
use crate::runner::{Runner, Running};
use crate::socket::Socket;
use crate::transport::{Config, Host};

/// Units waiting for the recorder: a second of 60 calls. More are dropped, and sent again later.
const MAX_TAPPED: usize = 1 << 16;
/// The least time between two wake-ups of the thread, so that each takes in many packets.
const TICK: TimeDelta = TimeDelta::ms(1);
/// How often a disk that stays full is mentioned in the log.
const COMPLAIN_EVERY: TimeDelta = TimeDelta::ms(60_000);

/// How shards reach the recorder. It never waits and wakes nobody: the recorder looks whenever it
/// has a turn, which is often while a camera is saving.
#[derive(Clone)]
pub(crate) struct Tap {
    units: Sender<(CallName, Option<CameraId>, Arc<Unit>)>,
    has_lost_disk: Arc<AtomicBool>,
    stamp: Arc<AtomicU64>,
}

impl Tap {
    /// Takes a shard's units for the recorder.
    pub fn serve(&self, shard: &mut Shard) {
        shard.recorded().for_each(|recorded| drop(self.units.try_send(recorded)));
    }

    /// The disk's stamp for etcd, or 0.
    pub fn stamp(&self) -> u64 {
        self.stamp.load(Ordering::Relaxed)
    }

    /// Whether one of the disk's threads has ended or hangs, so that the relay cannot record or read.
    pub fn has_lost_disk(&self) -> bool {
        self.has_lost_disk.load(Ordering::Relaxed)
    }
}

/// Starts the recorder's thread and its disk's. They end when the result is dropped. Without a
/// store, it refuses all that it is given, and still leads operators to the other relays.
pub(crate) fn start(
    recorder: Recorder,
    socket: Socket,
    transport: &Config,
    store: Option<Store>,
    archive: Option<Archive>,
    mut egress: EgressBucket,
) -> io::Result<(Running<Recorder>, Tap)> {
    let socket = socket.behind(egress.socket_gate());
    let runner = Runner::new(socket, Host::new(&transport.clone().bulk(), recorder), TICK)?;
    let (units, tapped) = crossbeam_channel::bounded(MAX_TAPPED);
    let has_lost_disk = Arc::new(AtomicBool::new(false));
    let stamp = Arc::new(AtomicU64::new(0));
    let tap = Tap { units, has_lost_disk: has_lost_disk.clone(), stamp: stamp.clone() };
    // Events answer requests, which the recorder bounds. None may be dropped.
    let (events, answers) = crossbeam_channel::unbounded();
    let (handle, own) = (runner.handle(), runner.handle());
    let (archive_events, archive_answers) = crossbeam_channel::unbounded();
    let waker = handle.clone();
    let tell = move |event| {
        archive_events.send(event).ok();
        waker.act(|_, _, _| ()).ok();
    };
    let index = store.as_ref().map(Store::index);
    let archive = archive.map(|it| ArchiveService::start(it, index, tell)).transpose()?;
    let mut disk = Disk::start(store, move |event| {
        events.send(event).ok();
        handle.act(|_, _, _| ()).ok();
    })?;
    let (mut quiet_until, mut archive_quiet_until) = (Time(0), Time(0));
    let mut probes = Probes::default();
    let mut doubt = None;
    let running = runner.spawn("recorder", move |now, recorder, net| {
        recorder.set_calendar(now, clock::calendar_ms());
        for event in answers.try_iter() {
            log(now, &event, &mut quiet_until);
            recorder.on_disk(now, event, net);
        }
        for event in archive_answers.try_iter() {
            log_archive(now, &event, &mut archive_quiet_until);
            recorder.on_archive(now, event, net);
        }
        if recorder.archive_doubt() != doubt {
            doubt = recorder.archive_doubt();
            match &doubt {
                Some(why) => tracing::warn!("keeping replicas of what is archived: {why}"),
                None => tracing::info!("relying on the archive"),
            }
        }
        for (call, camera, unit) in tapped.try_iter().take(tapped.len()) {
            recorder.record(now, call, camera, unit);
        }
        probes.serve(now, recorder);
        egress.sync_recorder(now, own.stats().sent_bytes(), recorder);
        recorder.disk_requests().for_each(|request| disk.ask(request));
        stamp.store(recorder.stamp_for_etcd().unwrap_or(0), Ordering::Relaxed);
        let has_stopped = disk.has_stopped(now);
        match (has_lost_disk.swap(has_stopped, Ordering::Relaxed), has_stopped) {
            (false, true) => tracing::error!(
                "a thread of the disk hangs or has ended, so the relay is not ready"
            ),
            (true, false) => tracing::info!("the disk answers again"),
            _ => {}
        }
        if let Some(archive) = &archive {
            recorder.archive_requests().for_each(|request| archive.ask(request));
        }
    })?;
    Ok((running, tap))
}

/// Tells the operator of trouble. That the disk refuses is said again only after `quiet_until`.
fn log(now: Time, event: &DiskEvent, quiet_until: &mut Time) {
    match event {
        DiskEvent::Restored => tracing::warn!(
            "the recordings are copies, as from a backup or a snapshot: until every other relay has \
             been heard, this one answers for none that is down"
        ),
        DiskEvent::Behind => tracing::debug!("the disk is new, or may have lost takes"),
        DiskEvent::Loaded(takes) => tracing::debug!(takes = takes.len(), "recordings loaded"),
        DiskEvent::Damaged(key, frame) => tracing::warn!("frame {frame} of {key} is damaged"),
        DiskEvent::Unreadable(key, frame, why) if now >= *quiet_until => {
            *quiet_until = now + COMPLAIN_EVERY;
            tracing::error!("cannot read frame {frame} of {key}, and will try again: {why}");
        }
        DiskEvent::Refused(_, _, why) | DiskEvent::Synced(Err(why)) if now >= *quiet_until => {
            *quiet_until = now + COMPLAIN_EVERY;
            tracing::error!("not recording: {why}");
        }
        _ => {}
    }
}

/// Logs what has happened to the archive.
fn log_archive(now: Time, event: &ArchiveEvent, quiet_until: &mut Time) {
    match event {
        ArchiveEvent::Unreadable(key, frame) => {
            tracing::warn!("frame {frame} of {key} cannot be read")
        }
        ArchiveEvent::Taken(rival) if now >= *quiet_until => {
            *quiet_until = now + COMPLAIN_EVERY;
            tracing::error!(
                "the archive has another camera's {}, so this one stays on the disk",
                rival.key()
            );
        }
        ArchiveEvent::Stored(_, Err(why))
        | ArchiveEvent::Differs(_, why)
        | ArchiveEvent::Listed(_, Err(why))
        | ArchiveEvent::Checked(_, Err(why))
        | ArchiveEvent::Surveyed(Err(why))
            if now >= *quiet_until =>
        {
            *quiet_until = now + COMPLAIN_EVERY;
            tracing::error!("the archive fails, so recordings wait on the disk: {why}");
        }
        _ => {}
    }
}
