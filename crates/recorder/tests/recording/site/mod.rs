//! Recorders, a camera's uploader and an operator on a perfect network, with disks and the catalog
//! in memory.
//!
//! There are no shards: each unit goes straight to the recorders of the camera's homes.

mod faults;
mod operator;
mod step;
mod wires;

use std::sync::Arc;

use panorelay_catalog::admin::Overview;
use panorelay_client::camera::{Config, Output, SpooledTake, Uploader};
use panorelay_proto::access::{Authority, Open};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::*;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, TakeId, Track, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Message;
use panorelay_reader::AdminClient;
use panorelay_recorder::*;
use panorelay_store::MemoryStore;

use self::wires::{Flying, Wires};

pub const FPS: usize = 25;
/// Each track has a keyframe this often, and no two tracks at once.
pub const KEYFRAME_EVERY: Frame = 16;
/// Parties are numbered by their ports: the relays' recorders, then these.
pub const CAMERA: usize = 60_000;
pub const OPERATOR: usize = 60_001;

pub struct Relay {
    pub recorder: Option<Recorder>,
    pub disk: MemoryDisk,
    /// While set, the catalog is out of its reach alone.
    pub catalog_down: bool,
    /// The archive that it has in place of the site's.
    pub own_archive: Option<MemoryArchive>,
    /// While set, its archive is down for it alone.
    pub archive_down: bool,
    /// The catalog answers it only once in so many steps.
    pub catalog_pace: i64,
    /// How long a message takes between it and the operator.
    pub operator_delay: TimeDelta,
    /// While set, requests wait for the disk.
    pub disk_stuck: bool,
    /// While set, syncs never end.
    pub syncs_stuck: bool,
    /// While set, it hears no other relay, though they hear it.
    pub deaf: bool,
    /// What reaches it before this time waits until then, if it is from the operator.
    pub ignores_operator_until: Time,
    /// What reaches it before this time waits until then, if it is from another relay.
    pub ignores_relays_until: Time,
    /// What becomes of each message that it sends the operator.
    pub tamper: Option<fn(Message) -> Event<'static>>,
}

pub struct Site {
    pub now: Time,
    pub relays: Vec<Relay>,
    /// All that the latest camera has said.
    pub outputs: Vec<Output>,
    /// Whether the camera makes frames, and whether its units reach its homes.
    pub filming: bool,
    pub uplink: bool,
    /// Whether they reach the second home by the live path.
    pub trunk: bool,
    /// Whether the uplink has room for what the second home lacks.
    pub helping: bool,
    /// How much of its backlog the uplink has room for in each step.
    pub backlog_bytes: usize,
    /// The relays, and perhaps the operator, that reach each other, the catalog and nobody else.
    pub apart: Vec<usize>,
    /// Pairs that do not reach each other.
    pub cuts: Vec<[usize; 2]>,
    /// What a cut holds up, if it is to arrive once that heals, as over QUIC. Otherwise it is lost.
    pub held_up: Option<Vec<Flying>>,
    pub store: MemoryStore,
    pub catalog_down: bool,
    pub frames: Frame,
    /// The key of the latest camera's take.
    pub key: Key,
    /// The secret of the next camera, and what makes its units differ from another's.
    pub secret: TakeSecret,
    /// The stream that the next take is made of.
    pub stream: Option<panorelay_proto::recording::StreamId>,
    pub scene: u32,
    /// The camera that the operator names.
    pub camera: Option<CameraId>,
    /// Events on the connections that relay 0 has dialled.
    pub received_by_first: usize,
    /// How many takes relays have told the operator of.
    pub found_by_operator: usize,
    /// The bytes that relays have read of the store, in listing the records of the call `hall`.
    pub catalog_bytes_read: usize,
    /// How often one relay has asked another what it holds of a take.
    pub comparisons: usize,
    pub archive: MemoryArchive,
    pub archive_down: bool,
    pub uploaded_frames: usize,
    pub continued_uploads: usize,
    /// The first frame of each check before a drop, and how many it has read back.
    pub checks: Vec<(Frame, usize)>,
    /// How each relay uses the archive from its next start.
    pub archive_mode: ArchiveMode,
    /// Whether connections with no operator behind them stay open.
    pestering: bool,
    /// What relays have said of deletions on those.
    pub deletions_answered: Vec<Deleted>,
    /// The relay that stands still, when its socket is full, and what waits there.
    paused: Option<(usize, Time, Vec<Flying>)>,
    /// What is on a slow way to or from the operator, and when it arrives.
    delayed: Vec<(Time, Flying)>,
    pub members: Arc<[Member]>,
    authority: Arc<dyn Authority>,
    pub redundancy: Redundancy,
    /// The last number that was given to a disk, a boot or an epoch.
    serial: u64,
    wires: Wires,
    uploader: Option<Uploader>,
    homes: Vec<usize>,
    operator: Option<AdminClient>,
}

impl Relay {
    fn new(disk: DiskId) -> Self {
        Self {
            recorder: None,
            disk: MemoryDisk::new(disk),
            catalog_down: false,
            catalog_pace: 1,
            operator_delay: TimeDelta::ZERO,
            own_archive: None,
            archive_down: false,
            disk_stuck: false,
            syncs_stuck: false,
            deaf: false,
            ignores_operator_until: Time(0),
            ignores_relays_until: Time(0),
            tamper: None,
        }
    }
}

pub fn take() -> Take {
    Take {
        id: TakeId(7),
        layout: Layout::grid(Projection::Erp, 2, 1),
        fps: FPS as f64,
        base_rate: Rate::mbps(0.2),
        level_rates: [Rate::mbps(0.4); 3],
        pictures: None,
        sound: true,
    }
}

/// What the camera makes. Every frame but a keyframe is predicted from the one before.
pub fn unit(track: Track, frame: Frame) -> Arc<Unit> {
    let key =
        (frame + Frame::from(track.0)).is_multiple_of(KEYFRAME_EVERY) || track == Track::SOUND;
    let parent = frame.checked_sub(1).filter(|_| !key);
    let (take, captured, checksum) = (take().id, Time(0), frame ^ Frame::from(track.0));
    Arc::new(Unit::hollow(Header { take, track, frame, parent, captured, size: 1000, checksum }))
}

/// A store in which a cluster with this id has been founded.
pub fn founded(id: u64) -> MemoryStore {
    let mut store = MemoryStore::default();
    store.transact(&Overview::default().init([id, u64::MAX], 0).unwrap()).unwrap();
    store
}

impl Site {
    /// So many relays, and a camera that is filming and saves to the first two.
    pub fn new(relays: usize) -> Self {
        Self::prepared(relays, |_| {})
    }

    /// Like [`Self::new`], with relays that make no third replicas.
    pub fn with_two_copies(relays: usize) -> Self {
        Self::prepared(relays, |site| site.redundancy = Redundancy::Two)
    }

    /// Like [`Self::new`], with an archive.
    pub fn with_archive(relays: usize) -> Self {
        Self::prepared(relays, |site| site.archive_mode = ArchiveMode::Durable)
    }

    /// Like [`Self::new`], with keys. The camera's token is `publish`.
    pub fn guarded(relays: usize, authority: Arc<dyn Authority>) -> Self {
        Self::prepared(relays, |site| site.authority = authority)
    }

    /// Like [`Self::new`], with changes that are made before any relay starts. Only members do start,
    /// and the camera begins once they have set up their catalog.
    pub fn prepared(relays: usize, prepare: impl FnOnce(&mut Self)) -> Self {
        let member = |id: usize| Member {
            recorder_port: id as u16,
            ..Member::new(RelayId(id as u32), [10, 0, 0, 1].into(), vec![0], Rate::mbps(1000.0))
        };
        let mut site = Self {
            now: Time(0),
            relays: (0..relays as u64).map(DiskId).map(Relay::new).collect(),
            outputs: Vec::new(),
            filming: true,
            uplink: true,
            trunk: true,
            helping: false,
            backlog_bytes: 20_000,
            redundancy: Redundancy::Three,
            apart: Vec::new(),
            cuts: Vec::new(),
            held_up: None,
            store: founded(1),
            catalog_down: false,
            comparisons: 0,
            serial: relays as u64,
            frames: 0,
            secret: TakeSecret::default(),
            stream: None,
            scene: 0,
            camera: None,
            received_by_first: 0,
            found_by_operator: 0,
            catalog_bytes_read: 0,
            archive: MemoryArchive::default(),
            archive_down: false,
            uploaded_frames: 0,
            continued_uploads: 0,
            checks: Vec::new(),
            archive_mode: ArchiveMode::Off,
            pestering: false,
            deletions_answered: Vec::new(),
            paused: None,
            delayed: Vec::new(),
            key: Key { call: "hall".parse().unwrap(), take: take().id, camera: None },
            members: (0..relays).map(member).collect(),
            authority: Arc::new(Open),
            wires: Wires::default(),
            uploader: None,
            homes: Vec::new(),
            operator: None,
        };
        prepare(&mut site);
        site.start_all();
        site.run(1.0);
        site.begin_call("hall".parse().unwrap(), &[0, 1]);
        site
    }

    /// A new camera, in place of the last.
    pub fn begin_call(&mut self, call: CallName, homes: &[usize]) {
        self.key.call = call;
        self.begin_take(take().id, homes);
    }

    /// Like [`Self::begin_call`], with another take of the same call.
    pub fn begin_take(&mut self, id: TakeId, homes: &[usize]) {
        let (call, take) = (self.key.call.clone(), Take { id, ..take() });
        self.kill_camera();
        self.outputs.clear();
        let (token, secret, record) = ("publish".into(), self.secret, RecordMode::Top);
        let config =
            Config { entries: Vec::new(), call, token, take, secret, record, stream: self.stream };
        let uploader = self.uploader.insert(Uploader::new(self.now, &config));
        (self.key, self.frames, self.filming) = (uploader.key(), 0, true);
        self.set_homes(homes);
    }

    /// A new process takes up what the last camera has left in its spool.
    pub fn resume_camera(&mut self, take: SpooledTake) {
        self.kill_camera();
        self.outputs.clear();
        (self.uploader, self.filming) =
            (Some(Uploader::resume(self.now, "publish".into(), take)), false);
        self.set_homes(&self.homes.clone());
    }

    pub fn set_homes(&mut self, homes: &[usize]) {
        self.homes = homes.into();
        let places: Vec<_> = homes.iter().map(|&home| self.members[home].endpoint(0)).collect();
        self.uploader.as_mut().unwrap().set_homes(self.now, &places, self.wires.of(CAMERA));
    }

    pub fn end_take(&mut self) {
        self.filming = false;
        self.uploader.as_mut().unwrap().finish(self.now);
    }

    /// The camera ends its take, and is given time to.
    pub fn finish(&mut self) {
        self.end_take();
        self.run(1.0);
        assert!(self.uploader.as_ref().unwrap().is_done());
    }

    /// Whether the camera gives a rescue the uplink that unwatched tiles would take.
    pub fn is_rescue_late(&self) -> bool {
        self.uploader.as_ref().unwrap().is_rescue_late()
    }

    /// The home that the camera would replace now.
    pub fn stuck_home(&mut self) -> Option<RelayId> {
        self.uploader.as_mut().unwrap().stuck_home(self.now)
    }

    pub fn check_lengths(&mut self) {
        self.wires.checks_lengths = true;
    }

    pub fn kill_camera(&mut self) {
        self.wires.hang_up(CAMERA);
        self.uploader = None;
    }

    /// The camera loses its connections and stands still for a while, and then goes on.
    pub fn without_camera(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let (conns, mut uploader) = (self.wires.hang_up(CAMERA), self.uploader.take().unwrap());
        meanwhile(self);
        for conn in conns {
            uploader.handle(self.now, conn, Event::Closed, self.wires.of(CAMERA));
        }
        self.uploader = Some(uploader);
    }

    /// The camera leaves its homes, with all that it has yet to save.
    pub fn take_camera_away(&mut self) -> Uploader {
        self.set_homes(&[]);
        self.uploader.take().unwrap()
    }

    /// Such a camera comes back to the first two relays.
    pub fn bring_camera_back(&mut self, uploader: Uploader) {
        self.key = self.uploader.insert(uploader).key();
        self.set_homes(&[0, 1]);
    }

    pub fn uploader(&mut self) -> &mut Uploader {
        self.uploader.as_mut().unwrap()
    }

    pub fn recorder(&mut self, relay: usize) -> &mut Recorder {
        self.relays[relay].recorder.as_mut().unwrap()
    }

    pub fn set_wall_clock(&mut self, relay: usize, wall_clock_ms: u64) {
        let now = self.now;
        self.recorder(relay).set_wall_clock(now, wall_clock_ms);
    }

    /// The takes that a relay's disk has synced, each with its frames.
    pub fn takes_on(&self, relay: usize) -> Vec<(Manifest, FrameSet)> {
        match self.relays[relay].disk.clone().boot() {
            [_, DiskEvent::Loaded(takes)] => takes,
            other => panic!("{other:?}"),
        }
    }

    /// The take's manifest on a relay's disk.
    pub fn manifest_on(&self, relay: usize) -> Option<Manifest> {
        self.takes_on(relay)
            .into_iter()
            .map(|(manifest, _)| manifest)
            .find(|it| it.key() == self.key)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Opens so many connections to a relay's recorder, which say this and no more.
    pub fn pester(&mut self, relay: usize, count: usize, notes: &[RecorderMessage]) {
        self.pestering = true;
        self.operator.take_if(|it| it.is_done());
        for _ in 0..count {
            let conn = self.wires.of(OPERATOR).dial(self.members[relay].recorder());
            notes
                .iter()
                .for_each(|note| self.wires.send(conn, Message::Recording(note.clone().into())));
        }
    }

    /// How many connections a relay's recorder has.
    pub fn connections(&self, relay: usize) -> usize {
        self.wires.ends.values().filter(|&&node| node == relay).count()
    }

    /// Tells every recorder what it may send.
    pub fn grant(&mut self, rate: Rate) {
        let recorders = self.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.set_egress(rate));
    }

    /// The frames that a relay's disk has synced.
    pub fn on_disk(&self, relay: usize) -> FrameSet {
        self.relays[relay].disk.synced(&self.key).map(|whole| whole.frame).collect()
    }

    /// The frames that the camera has counted as saved.
    pub fn saved(&self) -> FrameSet {
        let saved = |output: &Output| match output {
            Output::Saved { frame, .. } => Some(*frame),
            _ => None,
        };
        self.outputs.iter().filter_map(saved).collect()
    }

    /// The frames that the camera has seen on two disks.
    pub fn held_twice(&self) -> FrameSet {
        self.outputs.iter().fold(FrameSet::default(), |all, output| match output {
            Output::Held { frames, .. } => all.union(frames),
            _ => all,
        })
    }

    /// Lets the camera run for so long, end its take and go. Returns the frames that it saved.
    pub fn record(&mut self, seconds: f64) -> FrameSet {
        self.run(seconds);
        self.finish();
        self.kill_camera();
        self.run(3.0);
        self.saved()
    }

    /// Lets time pass.
    pub fn run(&mut self, seconds: f64) {
        let end = self.now + TimeDelta::secs(seconds);
        while self.now < end {
            self.step();
        }
    }
}
