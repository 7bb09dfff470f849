//! A running relay: a thread and a UDP socket for each shard, and an HTTP server beside them.

mod cluster;
mod control;
mod cores;
mod decisions;
mod event_log;
mod memory;
mod metrics;
mod new_disk;
mod one_port;
mod roster;
mod routes;
mod shard;
mod status;
mod usage;

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;

pub use crate::members::{MembersError, parse_member, read_members, write_members};
pub use cluster::{CallLine, ClusterStatus, Health, LoneCopy, RelayLine};
pub use control::Control;
use control::{authority, web};

use panorelay_proto::member::Member;
use panorelay_recorder::{ArchiveMode, Recorder, Redundancy};
use panorelay_relay::admission::Floor;
use panorelay_relay::feed::Strategy;
use panorelay_relay::{EgressBucket, Shard};

pub use status::{RelayStatus, ShardStatus};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use self::decisions::DecisionFile;
use self::event_log::EventLog;
use crate::http::Page;
use crate::keys::Keys;
use crate::recording::{self, Archive, ClusterAccess, Grouping, ReplayService, Store};
use crate::runner::{Handle, Running};
use crate::socket::Socket;
use crate::store::StoreClient;
use crate::tls::{Identity, Trust};
use crate::transport::Config;
use crate::{clock, vital};

/// What a relay is started with.
pub struct Settings {
    /// How it appears to others. A port of 0 stands for any that is free. `web` is filled in.
    pub member: Member,
    /// The address that its ports are bound to.
    pub listen: IpAddr,
    /// The TCP port of its page, its status and its WebSocket fallback.
    pub http_port: u16,
    /// Its certificate.
    pub identity: Identity,
    /// The name that an authority vouches for. Without one, clients pin the certificate.
    pub name: Option<String>,
    /// Whom it believes, besides members whose certificates are listed.
    pub trust: Trust,
    /// What tokens are signed with. Without keys, anyone may do anything.
    pub keys: Option<Arc<Keys>>,
    /// How viewers are fed.
    pub strategy: Strategy,
    /// The least quality that admission keeps room for.
    pub floor: Floor,
    /// The viewer's page.
    pub page: Page,
    /// The store that holds the cluster's catalog.
    pub catalog: Option<StoreClient>,
    /// Where it keeps recordings, and the guides' decisions. Without a store it refuses to record.
    pub store: Option<Store>,
    /// The file for those decisions, if it has no store.
    pub decisions: Option<PathBuf>,
    /// Whether the catalog has answered at once, and has never had a disk of this relay.
    pub is_first_start: bool,
    /// How many copies of its recordings it sees to.
    pub redundancy: Redundancy,
    /// Where finished stretches of them go, [as this relay uses it](Archive::used_by).
    pub archive: Option<Archive>,
    /// Which takes it plays as one recording. Without that, it plays none.
    pub grouping: Option<Grouping>,
    /// The store's sync log, to serve to a load driver on another machine.
    pub sync_log: Option<PathBuf>,
}

/// Why a relay did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A port is taken, or the address is not this machine's.
    #[error("cannot listen on {0} {1}: {2}")]
    Listen(&'static str, SocketAddr, io::Error),
    /// The system has run out of threads or files.
    #[error("cannot start the relay: {0}")]
    System(#[from] io::Error),
}

/// A running relay. Dropping it stops it at once.
pub struct Relay {
    control: Arc<Control>,
    threads: Vec<Running<Shard>>,
    recorder: Running<recording::RecorderThreads>,
    runtime: Runtime,
    /// Dropped after the shards, whose last events it waits for.
    _event_log: EventLog,
}

impl Relay {
    /// Binds the ports and starts the threads. It is not ready until [`Control::set_members`].
    ///
    /// Its HTTP server also serves the routes that `extend` makes, which is called on its runtime.
    pub fn start(
        settings: Settings,
        extend: impl FnOnce(&Arc<Control>) -> io::Result<axum::Router>,
    ) -> Result<Self, StartError> {
        let Settings { mut member, listen, identity, name, trust, keys, .. } = settings;
        let (sockets, recorder_sockets) = bind_udp(listen, &mut member)?;
        let listener = bind_tcp(SocketAddr::new(listen, settings.http_port))?;
        member.web = Some(web(name, &identity, listener.local_addr()?.port()));

        let transport = Config::server(identity.clone(), trust.clone());
        let transport = if keys.is_some() { transport } else { transport.for_local_pages() };
        let (authority, store) = (authority(&keys), settings.store.map(|it| it.of(member.id)));
        let file = store.as_ref().map(|it| it.folder().join(decisions::FILE));
        let decisions = file.or(settings.decisions).map(DecisionFile::open).transpose()?;
        let turns = metrics::turns();
        let mut recorder =
            Recorder::new(crate::clock::now(), &member, authority.clone(), fastrand::u64(..));
        recorder.set_redundancy(settings.redundancy);
        let archive = settings.archive;
        recorder.set_archive(archive.as_ref().map_or(ArchiveMode::Off, |_| ArchiveMode::Mirror));
        let egress = EgressBucket::new(clock::now(), member.capacity);
        let access = ClusterAccess {
            recorder: member.recorder(),
            trust: trust.clone(),
            keys: keys.clone(),
            grouping: settings.grouping,
        };
        let replay = ReplayService::start(store.as_ref(), archive.clone(), access)?;
        let (recorder, tap) = recording::start(
            recorder,
            recorder_sockets,
            &transport,
            store,
            archive,
            settings.catalog.clone(),
            egress.clone(),
        )?;
        let (_event_log, events) = EventLog::start()?;
        let catalog = settings.catalog.clone();
        let outputs = shard::Outputs {
            tap,
            replay,
            recorder: Handle::clone(&recorder),
            is_too_slow: Arc::default(),
            egress,
            turns: turns.clone(),
            events,
            decisions,
            catalog,
        };
        let threads = shard::spawn_all(
            &member,
            sockets,
            &transport,
            &authority,
            (settings.strategy, settings.floor),
            &outputs,
        )?;
        let redundancy = settings.redundancy;
        threads[0].act(move |_, shard, _| shard.set_redundancy(redundancy)).ok();
        let control = Arc::new(Control {
            member: watch::Sender::new(member),
            members: watch::Sender::new(Arc::from([])),
            etcd_trouble: watch::Sender::new(None),
            shards: threads.iter().map(|thread| Handle::clone(thread)).collect(),
            recorder: Handle::clone(&recorder),
            tap: outputs.tap.clone(),
            is_too_slow: outputs.is_too_slow.clone(),
            has_polled_clocks: false.into(),
            is_steward: true.into(),
            catalog: settings.catalog.clone(),
            identity,
            trust,
            keys,
            turns,
            event_counts: outputs.events.counts.clone(),
        });
        let runtime = http_runtime(threads.len())?;
        let content = (settings.page, runtime.block_on(async { extend(&control) })?);
        routes::spawn(runtime.handle(), listener, control.clone(), content, settings.sync_log)?;
        let entered = runtime.enter();
        vital::task("wall clock", control.keep_time());
        let (weak, is_first_start) = (Arc::downgrade(&control), settings.is_first_start);
        vital::task("roster", roster::follow(weak, outputs.decisions, is_first_start));
        vital::task("memory", memory::watch(Arc::downgrade(&control)));
        vital::task("cores", cores::watch(Arc::downgrade(&control)));
        drop(entered);
        Ok(Self { control, threads, recorder, runtime, _event_log })
    }

    /// What other threads may ask of it.
    pub fn control(&self) -> &Arc<Control> {
        &self.control
    }

    /// Where work that is off the media path runs.
    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Stops it, in a process that is about to end. The runtime is left running: it would wait for each
    /// request that blocks, and that would then panic at its next timer.
    pub fn stop_for_exit(self) {
        drop((self.threads, self.recorder));
        std::mem::forget(self.runtime);
    }

    /// Whether a shard has panicked. The process should then end, so that viewers fail over.
    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(Running::has_failed) || self.recorder.has_failed()
    }

    /// From now on gives its recordings to relays that stay. Returns how far that has got, if the
    /// recorder answers.
    pub fn hand_over(&self) -> Option<panorelay_recorder::Handover> {
        self.recorder
            .ask(|now, recorder, net| recorder.act(net, |it, net| it.hand_over(now, net)))
            .ok()
    }

    /// From now on uploads at once all that its archive lacks. Returns whether nothing is left.
    pub fn flush_archive(&self) -> bool {
        self.recorder.ask(|_, recorder, _| recorder.flush_archive()).unwrap_or(false)
    }

    /// Whether no camera or viewer depends on it any longer.
    pub fn is_drained(&self) -> bool {
        self.threads.iter().all(|shard| shard.ask(|_, shard, _| shard.is_drained()).unwrap_or(true))
    }
}

/// The shards' sockets, and the recorder's. Each of the member's ports that was 0 is filled in.
fn bind_udp(listen: IpAddr, member: &mut Member) -> Result<(Vec<Socket>, Vec<Socket>), StartError> {
    if member.has_one_port() && member.recorder_port != 0 {
        let address = SocketAddr::new(listen, member.recorder_port);
        let all = one_port::bind(address, member.ports.len());
        let mut all = all.map_err(|error| StartError::Listen("UDP", address, error))?;
        return Ok(all
            .pop()
            .map(|recorder| (all, vec![recorder]))
            .expect("the recorder has a socket"));
    }
    let bind = |port: &mut u16| {
        let address = SocketAddr::new(listen, *port);
        let socket = Socket::bind(address).map_err(|e| StartError::Listen("UDP", address, e))?;
        *port = socket.address()?.port();
        Ok(socket)
    };
    let shards = member.ports.iter_mut().map(bind).collect::<Result<_, StartError>>()?;
    let address = SocketAddr::new(listen, member.recorder_port);
    let recorder = recording::bind(address, member.ports.len())
        .map_err(|error| StartError::Listen("UDP", address, error))?;
    member.recorder_port = recorder[0].address()?.port();
    Ok((shards, recorder))
}

fn bind_tcp(address: SocketAddr) -> Result<TcpListener, StartError> {
    TcpListener::bind(address).map_err(|e| StartError::Listen("TCP", address, e))
}

/// HTTP is off the media path, but for the handshakes of WebSockets, which come in proportion to the shards.
/// With two threads or more, one slow request does not hold those up.
fn http_runtime(shards: usize) -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(shards.div_ceil(2).max(2)).thread_name("http").enable_all().build()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use panorelay_proto::member::RelayId;
    use panorelay_proto::units::Rate;

    use super::*;

    fn start() -> Relay {
        let listen = [127, 0, 0, 1].into();
        let member = Member::new(RelayId(0), listen, vec![0, 0], Rate::mbps(100.0));
        let settings = Settings {
            member: Member { recorder_port: 0, ..member },
            listen,
            http_port: 0,
            identity: Identity::self_signed(),
            name: None,
            trust: Trust::loopback(),
            keys: None,
            strategy: Strategy::default(),
            floor: Floor::Low,
            page: Page::default(),
            catalog: None,
            store: None,
            decisions: None,
            is_first_start: true,
            redundancy: Redundancy::default(),
            archive: None,
            grouping: None,
            sync_log: None,
        };
        Relay::start(settings, |_| Ok(axum::Router::new())).unwrap()
    }

    #[test]
    fn a_relay_is_not_ready_while_a_shard_is_stuck() {
        let relay = start();
        let becomes = |is_ready| {
            let began = Instant::now();
            while relay.control.is_ready() != is_ready {
                assert!(began.elapsed().as_secs() < 60, "ready is never {is_ready}");
                std::thread::sleep(Duration::from_millis(10));
            }
        };
        relay.control.set_members(vec![relay.control.member()]);
        becomes(true);
        let (release, released) = crossbeam_channel::bounded::<()>(0);
        relay.threads[1].act(move |_, _, _| _ = released.recv()).unwrap();
        becomes(false);
        drop(release);
        becomes(true);
    }
}
