//! A relay's recorder on its own threads and port, joined to its disk, the catalog and the shards.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crossbeam_channel::{Receiver, Sender};
use panorelay_proto::call::CallName;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::recording::CameraId;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_recorder::{ArchiveEvent, DiskEvent, Recorder};
use panorelay_relay::{EgressBucket, Shard};
use panorelay_store::{Reply, StoreError};

use super::archive::{Archive, ArchiveService};
use super::disk::Disk;
use super::store::Store;
use super::workers::WithWorkers;
use crate::store::StoreClient;
use panorelay_transport::clock;
use panorelay_transport::runner::{Runner, Running};
use panorelay_transport::socket::Socket;
use panorelay_transport::transport::Config;

/// Batches of units waiting for the recorder: about a second of 60 calls. More are dropped, and sent again later.
const MAX_TAPPED: usize = 1 << 14;
/// How often a disk that stays full is mentioned in the log.
const COMPLAIN_EVERY: TimeDelta = TimeDelta::ms(60_000);
/// What a camera is told by a relay that cannot record, and a reader by one that cannot list.
const NO_FOLDER: &str = "the relay was started without --recordings";
const NO_CATALOG: &str = "the relay was started without --etcd or --catalog";

/// A recorder, with the threads that carry its connections.
pub type RecorderThreads = WithWorkers<Recorder>;

/// Units of one take that a shard has had in one turn.
type Tapped = (CallName, Option<CameraId>, Vec<Arc<Unit>>);

/// How shards reach the recorder. It never waits and wakes nobody: the recorder looks whenever it
/// has a turn, which is often while a camera is saving.
#[derive(Clone)]
pub struct Tap {
    units: Sender<Tapped>,
    has_lost_disk: Arc<AtomicBool>,
}

impl Tap {
    /// Takes a shard's units for the recorder.
    pub fn serve(&self, shard: &mut Shard) {
        let mut recorded = shard.recorded().peekable();
        while let Some((call, camera, first)) = recorded.next() {
            let (take, mut units) = (first.header.take, vec![first]);
            while let Some((.., unit)) =
                recorded.next_if(|it| (&it.0, it.1, it.2.header.take) == (&call, camera, take))
            {
                units.push(unit);
            }
            self.units.try_send((call, camera, units)).ok();
        }
    }

    /// Whether one of the disk's threads has ended or hangs, so that the relay cannot record or read.
    pub fn has_lost_disk(&self) -> bool {
        self.has_lost_disk.load(Ordering::Relaxed)
    }
}

/// Starts the recorder's thread and its disk's. They end when the result is dropped. Without a
/// store, it refuses all that it is given, and still leads operators to the other relays.
pub fn start(
    mut recorder: Recorder,
    sockets: Vec<Socket>,
    transport: &Config,
    store: Option<Store>,
    archive: Option<Archive>,
    catalog: Option<StoreClient>,
    mut egress: EgressBucket,
) -> io::Result<(Running<RecorderThreads>, Tap)> {
    match &store {
        Some(store) => recorder.set_cluster_ids(store.cluster.clone()),
        None => recorder.set_diskless(NO_FOLDER),
    }
    let sockets = sockets.into_iter().map(|socket| socket.behind(egress.socket_gate())).collect();
    let runner = WithWorkers::start(recorder, sockets, &transport.clone().bulk())?;
    let (units, tapped) = crossbeam_channel::bounded(MAX_TAPPED);
    let has_lost_disk = Arc::new(AtomicBool::new(false));
    let tap = Tap { units, has_lost_disk: has_lost_disk.clone() };
    let own = runner.handle();
    let (tell_disk_event, answers) = mailbox(&runner);
    let (tell_archive_event, archive_answers) = mailbox(&runner);
    let (tell_reply, replies) = mailbox(&runner);
    let index = store.as_ref().map(Store::index);
    let archive = archive.map(|it| ArchiveService::start(it, index.clone(), tell_archive_event));
    let archive = archive.transpose()?;
    // The archive reads each frame back within seconds, which the page cache then serves.
    let store = store.map(|store| if archive.is_some() { store } else { store.uncached() });
    let mut disk = Disk::start(store, tell_disk_event)?;
    let (mut quiet_until, mut archive_quiet_until) = (Time(0), Time(0));
    let mut doubt = None;
    let running = runner.spawn("recorder", move |now, recorder, net| {
        recorder.set_wall_clock(now, clock::wall_time().ms());
        for event in answers.try_iter() {
            if !index.as_ref().is_some_and(|it| it.was_dropped(&event)) {
                log(now, &event, &mut quiet_until);
            }
            recorder.act(net, |it, net| it.on_disk(now, event, net));
        }
        for event in archive_answers.try_iter() {
            log_archive(now, &event, &mut archive_quiet_until);
            recorder.act(net, |it, net| it.on_archive(now, event, net));
        }
        replies
            .try_iter()
            .for_each(|reply| recorder.act(net, |it, net| it.on_store(now, reply, net)));
        if recorder.archive_doubt() != doubt {
            doubt = recorder.archive_doubt();
            match &doubt {
                Some(why) => tracing::warn!("keeping replicas of what is archived: {why}"),
                None => tracing::info!("relying on the archive"),
            }
        }
        for (call, camera, units) in tapped.try_iter().take(tapped.len()) {
            units.iter().for_each(|unit| prefetch(&**unit));
            recorder.record_all(now, &call, camera, units);
        }
        recorder.exchange(now, net);
        let sent_bytes = own.stats().sent_bytes() + recorder.workers_sent_bytes();
        egress.sync_recorder(now, sent_bytes, recorder);
        egress.set_disk_full(index.as_ref().is_some_and(|it| it.is_full.load(Ordering::Relaxed)));
        recorder.disk_requests().for_each(|request| disk.ask(request));
        for request in recorder.store_requests() {
            let tell = tell_reply.clone();
            match &catalog {
                Some(catalog) => catalog.ask(request, tell),
                None => tell(Reply {
                    id: request.id,
                    result: Err(StoreError::Unavailable(NO_CATALOG.into())),
                }),
            }
        }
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

/// A way for other threads to hand the recorder answers, and wake it. None is ever dropped: the
/// recorder bounds its requests.
fn mailbox<T: Send>(
    runner: &Runner<RecorderThreads>,
) -> (impl Fn(T) + Clone + Send + use<T>, Receiver<T>) {
    let ((sender, receiver), handle) = (crossbeam_channel::unbounded(), runner.handle());
    let tell = move |answer| {
        sender.send(answer).ok();
        handle.act(|_, _, _| ()).ok();
    };
    (tell, receiver)
}

/// Tells the operator of trouble. That the disk refuses is said again only after `quiet_until`.
fn log(now: Time, event: &DiskEvent, quiet_until: &mut Time) {
    match event {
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
