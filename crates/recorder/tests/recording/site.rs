//! Recorders, a camera's uploader and an operator on a perfect network, with disks in memory.
//!
//! There are no shards: each unit goes straight to the recorders of the camera's homes.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use panorelay_client::camera::{Output, Uploader};
use panorelay_proto::access::{Authority, Open};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::*;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Level, TakeId, Track, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message};
use panorelay_recorder::*;

const STEP: TimeDelta = TimeDelta::ms(10);
pub const FPS: usize = 25;
/// Each track has a keyframe this often, and no two tracks at once.
pub const KEYFRAME_EVERY: Frame = 16;
/// Parties are numbered by their ports: the relays' recorders, then these.
pub const CAMERA: usize = 60_000;
pub const OPERATOR: usize = 60_001;

/// Connections, and what is on its way along them.
#[derive(Default)]
struct Wires {
    /// Whether each message must be short enough to be decoded.
    checks_lengths: bool,
    /// Who is acting.
    node: usize,
    /// Each open end's node. A connection's ends have an even number and the next.
    ends: BTreeMap<ConnId, usize>,
    dialled: u64,
    flying: VecDeque<Flying>,
}

type Flying = (ConnId, Event<'static>);

impl Net for Wires {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        self.dialled += 2;
        let (near, far) = (ConnId(self.dialled), ConnId(self.dialled + 1));
        self.ends.extend([(near, self.node), (far, address.port().into())]);
        self.flying.push_back((far, Event::Opened));
        near
    }

    fn close(&mut self, conn: ConnId) {
        self.ends.remove(&conn);
        self.flying.push_back((ConnId(conn.0 ^ 1), Event::Closed));
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        if self.checks_lengths {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            Message::decode(&bytes).expect("a real connection would end here");
        }
        self.flying.push_back((ConnId(conn.0 ^ 1), Event::Message(message)));
    }

    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {
        unreachable!("recordings travel as messages");
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        0
    }
}

impl Wires {
    fn of(&mut self, node: usize) -> &mut Self {
        self.node = node;
        self
    }

    /// A node's process ends. Nobody is told.
    fn forget(&mut self, node: usize) {
        self.ends.retain(|_, owner| *owner != node);
    }
}

#[derive(Default)]
pub struct Relay {
    pub recorder: Option<Recorder>,
    pub disk: MemoryDisk,
    /// The disk's last stamp, as its host remembers it.
    pub remembered: Option<u64>,
    /// The archive that it has in place of the site's.
    pub own_archive: Option<MemoryArchive>,
    /// While set, its archive is down for it alone.
    pub archive_down: bool,
    /// While set, requests wait for the disk.
    pub disk_stuck: bool,
    /// While set, syncs never end, though the stamps are kept.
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
    /// All that the uploader has said.
    pub outputs: Vec<Output>,
    /// Whether the camera makes frames, and whether its units reach its homes.
    pub filming: bool,
    pub uplink: bool,
    /// Whether they reach the second home by the live path.
    pub trunk: bool,
    /// Whether the uplink has room for what the second home lacks.
    pub helping: bool,
    /// The relays, and perhaps the operator, that reach each other and nobody else.
    pub apart: Vec<usize>,
    /// Pairs that do not reach each other.
    pub cuts: Vec<[usize; 2]>,
    /// What a cut holds up, if it is to arrive once that heals, as over QUIC. Otherwise it is lost.
    pub held_up: Option<Vec<Flying>>,
    /// Whether the host of a relay that is not running says so, and whether a firewall says the same
    /// of those that are apart.
    pub hosts_answer: bool,
    pub firewall_rejects: bool,
    pub frames: Frame,
    pub key: Key,
    /// The secret of the next camera, and what makes its units differ from another's.
    pub secret: TakeSecret,
    pub scene: u32,
    /// The camera that the operator names.
    pub camera: Option<CameraId>,
    /// Events on the connections that relay 0 has dialled.
    pub received_by_first: usize,
    /// How many takes relays have told the operator of.
    pub found_by_operator: usize,
    pub archive: MemoryArchive,
    pub archive_down: bool,
    pub uploaded_frames: usize,
    /// The first frame of each check before a drop, and how many it has read back.
    pub checks: Vec<(Frame, usize)>,
    /// How each relay uses the archive from its next start.
    pub archive_mode: ArchiveMode,
    /// Whether connections with no operator behind them stay open.
    pestering: bool,
    /// The relay that stands still, when its socket is full, and what waits there.
    paused: Option<(usize, Time, Vec<Flying>)>,
    pub members: Arc<[Member]>,
    authority: Arc<dyn Authority>,
    redundancy: Redundancy,
    wires: Wires,
    uploader: Option<Uploader>,
    homes: Vec<usize>,
    operator: Option<AdminClient>,
}

/// What a host remembers of a disk. As in `Origin::open`, it stays ahead of a copy until that has caught up.
fn note_of(disk: &MemoryDisk) -> u64 {
    disk.stamp + u64::from(disk.is_restored)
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

impl Site {
    /// So many relays, and a camera that is filming and saves to the first two.
    pub fn new(relays: usize) -> Self {
        Self::guarded(relays, Arc::new(Open))
    }

    /// Like [`Self::new`], with relays that make no third replicas.
    pub fn with_two_copies(relays: usize) -> Self {
        let mut site = Self { redundancy: Redundancy::Two, ..Self::new(relays) };
        (0..relays).for_each(|relay| site.start(relay));
        site
    }

    /// Like [`Self::new`], with an archive.
    pub fn with_archive(relays: usize) -> Self {
        let mut site = Self { archive_mode: ArchiveMode::Durable, ..Self::new(relays) };
        (0..relays).for_each(|relay| site.start(relay));
        site
    }

    /// Like [`Self::new`], with keys. The camera's token is `publish`.
    pub fn guarded(relays: usize, authority: Arc<dyn Authority>) -> Self {
        let member = |id: usize| Member {
            recorder_port: id as u16,
            ..Member::new(RelayId(id as u32), [10, 0, 0, 1].into(), vec![0], Rate::mbps(1000.0))
        };
        let mut site = Self {
            now: Time(0),
            relays: (0..relays)
                .map(|_| Relay { remembered: Some(0), ..Relay::default() })
                .collect(),
            outputs: Vec::new(),
            filming: true,
            uplink: true,
            trunk: true,
            helping: false,
            redundancy: Redundancy::Three,
            apart: Vec::new(),
            cuts: Vec::new(),
            held_up: None,
            hosts_answer: false,
            firewall_rejects: false,
            frames: 0,
            secret: TakeSecret::default(),
            scene: 0,
            camera: None,
            received_by_first: 0,
            found_by_operator: 0,
            archive: MemoryArchive::default(),
            archive_down: false,
            uploaded_frames: 0,
            checks: Vec::new(),
            archive_mode: ArchiveMode::Off,
            pestering: false,
            paused: None,
            key: Key { call: "hall".parse().unwrap(), take: take().id },
            members: (0..relays).map(member).collect(),
            authority,
            wires: Wires::default(),
            uploader: None,
            homes: Vec::new(),
            operator: None,
        };
        (0..relays).for_each(|relay| site.start(relay));
        site.begin_call("hall".parse().unwrap(), &[0, 1]);
        site
    }

    /// A new camera, in place of the last.
    pub fn begin_call(&mut self, call: CallName, homes: &[usize]) {
        self.kill_camera();
        (self.key.call, self.frames, self.filming) = (call.clone(), 0, true);
        let uploader = Uploader::new(self.now, call, "publish".into(), take(), RecordMode::Top);
        self.uploader = Some(uploader.with_secret(self.secret));
        self.set_homes(homes);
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
        let ends = self.wires.ends.iter().filter(|(_, node)| **node == CAMERA);
        let conns: Vec<_> = ends.map(|(&conn, _)| conn).collect();
        conns.into_iter().for_each(|conn| self.wires.close(conn));
        self.uploader = None;
    }

    /// Opens so many connections to a relay's recorder, which say this and no more.
    pub fn pester(&mut self, relay: usize, count: usize, notes: &[RecorderMessage]) {
        self.pestering = true;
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

    /// Tells a recorder who has signed in at its archive.
    pub fn survey(&mut self, relay: usize, survey: Survey) {
        let recorder = self.relays[relay].recorder.as_mut().unwrap();
        recorder.on_archive(self.now, ArchiveEvent::Surveyed(Ok(survey)), self.wires.of(relay));
    }

    /// Tells a recorder that its disk may have takes which it cannot read.
    pub fn hide_takes(&mut self, relay: usize) {
        let unread = Unread { hides_takes: true, ..Unread::default() };
        let recorder = self.relays[relay].recorder.as_mut().unwrap();
        recorder.on_disk(self.now, DiskEvent::Reloaded(Vec::new(), unread), self.wires.of(relay));
    }

    /// The camera loses its connections and stands still for a while, and then goes on.
    pub fn without_camera(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let ends = self.wires.ends.iter().filter(|(_, node)| **node == CAMERA);
        let (conns, mut uploader): (Vec<_>, _) =
            (ends.map(|it| *it.0).collect(), self.uploader.take());
        self.kill_camera();
        meanwhile(self);
        for conn in conns {
            uploader.as_mut().unwrap().handle(self.now, conn, Event::Closed, self.wires.of(CAMERA));
        }
        self.uploader = uploader;
    }

    /// Tells every recorder what it may send.
    pub fn grant(&mut self, rate: Rate) {
        let recorders = self.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.set_egress(rate));
    }

    /// A relay's process stands still for a while. What reaches it in the first half second waits in
    /// its socket, and the rest is lost.
    pub fn pause(&mut self, relay: usize, meanwhile: impl FnOnce(&mut Self)) {
        let recorder = self.relays[relay].recorder.take();
        self.paused = Some((relay, self.now + TimeDelta::ms(500), Vec::new()));
        meanwhile(self);
        self.wires.flying.extend(self.paused.take().unwrap().2);
        self.relays[relay].recorder = recorder;
    }

    /// Has a relay hand its takes over, and says how far it has got.
    pub fn hand_over(&mut self, relay: usize) -> Handover {
        self.relays[relay].recorder.as_mut().unwrap().hand_over(self.now, self.wires.of(relay))
    }

    /// A relay's process ends in order, and closes its connections.
    pub fn exit(&mut self, relay: usize) {
        let ends = self.wires.ends.iter().filter(|(_, node)| **node == relay);
        Vec::from_iter(ends.map(|it| *it.0)).into_iter().for_each(|conn| self.wires.close(conn));
        self.kill(relay);
    }

    pub fn kill(&mut self, relay: usize) {
        self.relays[relay].recorder = None;
        self.wires.forget(relay);
    }

    /// A relay's host goes down, and forgets how far its disk had come.
    pub fn power_off(&mut self, relay: usize) {
        self.kill(relay);
        self.relays[relay].remembered = None;
    }

    pub fn wipe(&mut self, relay: usize) {
        self.power_off(relay);
        self.relays[relay].disk = MemoryDisk::default();
        self.relays[relay].disk.is_behind = true;
    }

    /// Gives each relay a host of its own. They begin on one.
    pub fn spread(&mut self) {
        let moved = |it: &Member| Member { host: [10, 0, 1, it.id.0 as u8].into(), ..it.clone() };
        self.members = self.members.iter().map(moved).collect();
        let recorders = self.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.set_members(self.members.clone()));
    }

    /// Starts a relay with a list from before the last relay joined, and later gives it the present one.
    pub fn start_with_old_list(&mut self, relay: usize) {
        self.start_unlisted(relay);
        let (old, present) = (self.members[..self.members.len() - 1].into(), self.members.clone());
        self.relays[relay].recorder.as_mut().unwrap().set_members(old);
        self.run(2.0);
        self.relays[relay].recorder.as_mut().unwrap().set_members(present);
    }

    /// The last relay stops, and etcd says that it has left in order, or only that it was draining.
    pub fn drain_last(&mut self, has_left: bool) {
        let (last, mut members) = (self.members.len() - 1, self.members.to_vec());
        self.kill(last);
        (members[last].draining, members[last].has_left) = (true, has_left);
        self.members = members.into();
        let recorders = self.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.set_members(self.members.clone()));
    }

    /// Takes the last relay off the member list.
    pub fn unlist_last(&mut self) {
        self.members = self.members[..self.members.len() - 1].into();
        let recorders = self.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.set_members(self.members.clone()));
    }

    /// Starts a relay that left in order, with the list that it then had, out of etcd's reach.
    pub fn start_rejoining(&mut self, relay: usize, members: &Arc<[Member]>) {
        self.start_unlisted(relay);
        self.set_rejoining(relay, true);
        self.relays[relay].recorder.as_mut().unwrap().set_members(members.clone());
    }

    pub fn set_rejoining(&mut self, relay: usize, is_rejoining: bool) {
        let recorder = self.relays[relay].recorder.as_mut().unwrap();
        recorder.set_rejoining(is_rejoining, self.wires.of(relay));
    }

    pub fn start(&mut self, relay: usize) {
        self.start_unlisted(relay);
        self.relays[relay].recorder.as_mut().unwrap().set_members(self.members.clone());
    }

    /// Starts a relay that has yet to be given the member list.
    pub fn start_unlisted(&mut self, relay: usize) {
        self.kill(relay);
        let mut recorder = Recorder::new(self.now, &self.members[relay], self.authority.clone());
        recorder.set_egress(Rate::mbps(100.0));
        recorder.set_redundancy(self.redundancy);
        recorder.set_archive(self.archive_mode);
        let Relay { disk, remembered, .. } = &mut self.relays[relay];
        disk.review(*remembered);
        *remembered = Some(note_of(disk));
        if self.relays[relay].disk.is_restored {
            recorder.on_disk(self.now, DiskEvent::Restored, self.wires.of(relay));
        }
        if self.relays[relay].disk.is_behind {
            recorder.on_disk(self.now, DiskEvent::Behind, self.wires.of(relay));
        }
        let stamps = Box::new(self.relays[relay].disk.stamps.clone());
        recorder.on_disk(self.now, DiskEvent::Stamps(stamps), self.wires.of(relay));
        recorder.on_disk(self.now, self.relays[relay].disk.boot(), self.wires.of(relay));
        self.relays[relay].recorder = Some(recorder);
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

    /// Lets time pass.
    pub fn run(&mut self, seconds: f64) {
        let end = self.now + TimeDelta::secs(seconds);
        while self.now < end {
            self.step();
        }
    }

    /// Carries out a request about the call, entering by the relays that are up.
    pub fn operate(&mut self, task: Task, token: &str) -> Result<Vec<Finding>, AdminError> {
        self.operate_on(self.key.call.clone(), task, token)
    }

    /// Like [`Self::operate`], about any call.
    pub fn operate_on(
        &mut self,
        call: CallName,
        task: Task,
        token: &str,
    ) -> Result<Vec<Finding>, AdminError> {
        self.begin_request(call, task, token);
        self.end_request()
    }

    fn begin_request(&mut self, call: CallName, task: Task, token: &str) {
        let up = self.members.iter().zip(&self.relays).filter(|(_, it)| it.recorder.is_some());
        let up = up.filter(|(member, _)| self.reaches(OPERATOR, member.id.0 as usize));
        let entries = up.map(|(member, _)| member.recorder()).take(1).collect();
        let (call, token) = (Some(call), token.into());
        let request = Request { entries, token, call, take: None, camera: self.camera, task };
        self.operator = Some(AdminClient::new(self.now, request));
    }

    fn end_request(&mut self) -> Result<Vec<Finding>, AdminError> {
        let (mut findings, began) = (Vec::new(), self.now);
        while let Some(operator) = self.operator.as_mut().filter(|operator| !operator.is_done()) {
            findings
                .extend(std::iter::from_fn(|| operator.poll(self.now, self.wires.of(OPERATOR))));
            self.step();
            assert!((self.now - began).as_secs() < 3600.0, "the request never ends");
        }
        findings.into_iter().collect()
    }

    /// Reads every copy of the take, and checks each frame against what the camera made.
    pub fn verify(&mut self) -> Account {
        self.verify_while(|_| {})
    }

    /// Like [`Self::verify`], with something that happens once it has begun.
    pub fn verify_while(&mut self, meanwhile: impl FnOnce(&mut Self)) -> Account {
        self.begin_request(self.key.call.clone(), Task::Verify, "");
        meanwhile(self);
        let (mut account, mut last) = (None, None);
        for finding in self.end_request().unwrap() {
            match finding {
                Finding::Frame { frame: RecordedFrame { frame, units }, .. } => {
                    let tracks = recorded_tracks(&take(), Some(Level::Top));
                    assert_eq!(*units, tracks.map(|track| unit(track, frame)).collect::<Vec<_>>());
                    assert!(last.replace(frame) < Some(frame), "frames come in order");
                }
                Finding::Read(read) => account = Some(read),
                _ => {}
            }
        }
        account.expect("the take is known")
    }

    fn reaches(&self, one: usize, other: usize) -> bool {
        self.apart.contains(&one) == self.apart.contains(&other)
            && !self.cuts.iter().any(|cut| *cut == [one, other] || *cut == [other, one])
    }

    /// What arrives now of an event, given the faults between its two ends.
    fn carry(&mut self, conn: ConnId, event: Event<'static>) -> Option<Event<'static>> {
        let ends = [conn, ConnId(conn.0 ^ 1)].map(|end| self.wires.ends.get(&end).copied());
        let [Some(to), Some(from)] = ends else { return Some(event) };
        if from == OPERATOR && self.now < self.relays[to].ignores_operator_until
            || from < CAMERA
                && self.relays.get(to).is_some_and(|it| self.now < it.ignores_relays_until)
        {
            self.wires.flying.push_back((conn, event));
            return None;
        }
        let tamper = self.relays.get(from).and_then(|it| it.tamper).filter(|_| to == OPERATOR);
        match (event, tamper) {
            (Event::Message(message), Some(tamper)) => Some(tamper(message)),
            (event, _) if self.reaches(from, to) => Some(event),
            (event, _) => {
                self.held_up.as_mut()?.push((conn, event));
                None
            }
        }
    }

    fn answer_probes(&mut self) {
        for node in 0..self.relays.len() {
            let probes = self.relays[node].recorder.iter_mut().flat_map(Recorder::probes);
            for (relay, _) in Vec::from_iter(probes) {
                let is_paused = self.paused.as_ref().is_some_and(|it| it.0 == relay.0 as usize);
                let is_stopped = self.hosts_answer
                    && self.relays[relay.0 as usize].recorder.is_none()
                    && !is_paused;
                let is_reached = self.reaches(node, relay.0 as usize);
                if is_reached && is_stopped || !is_reached && self.firewall_rejects {
                    self.relays[node].recorder.as_mut().unwrap().on_port_closed(self.now, relay);
                }
            }
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        let mut due = self.held_up.as_mut().map(std::mem::take).unwrap_or_default();
        due.retain(|(conn, _)| self.wires.ends.contains_key(&ConnId(conn.0 ^ 1)));
        due.extend(self.wires.flying.drain(..));
        for (conn, event) in due {
            let Some(event) = self.carry(conn, event) else { continue };
            let Some(&node) = self.wires.ends.get(&conn) else { continue };
            if let Some((_, full_at, socket)) = self.paused.as_mut().filter(|it| it.0 == node) {
                socket.extend((now < *full_at).then_some((conn, event)));
                continue;
            }
            let is_from_relay = self.wires.ends.get(&ConnId(conn.0 ^ 1)) < Some(&CAMERA);
            if is_from_relay && self.relays.get(node).is_some_and(|relay| relay.deaf) {
                continue;
            }
            self.received_by_first += usize::from(node == 0 && conn.0 % 2 == 0);
            if let Event::Message(Message::Recording(note)) = &event {
                self.found_by_operator +=
                    usize::from(matches!(**note, RecorderMessage::Found { .. }));
            }
            let machine: Option<&mut dyn Machine> = match node {
                CAMERA => self.uploader.as_mut().map(|it| it as _),
                OPERATOR => self.operator.as_mut().map(|it| it as _),
                relay => self.relays[relay].recorder.as_mut().map(|it| it as _),
            };
            match machine {
                Some(machine) => machine.handle(now, conn, event, self.wires.of(node)),
                None if node == OPERATOR && self.pestering => {}
                None => self.wires.forget(node),
            }
        }
        self.film();
        self.answer_probes();
        for (
            node,
            Relay {
                recorder,
                disk,
                remembered,
                own_archive,
                archive_down,
                disk_stuck,
                syncs_stuck,
                ..
            },
        ) in self.relays.iter_mut().enumerate()
        {
            let Some(recorder) = recorder else { continue };
            if recorder.deadline() <= now {
                recorder.wake(now, self.wires.of(node));
            }
            let mut requests =
                if *disk_stuck { vec![] } else { recorder.disk_requests().collect() };
            requests.retain(|request| !*syncs_stuck || !matches!(request, DiskRequest::Sync));
            for event in requests.into_iter().filter_map(|request| disk.serve(request)) {
                recorder.on_disk(now, event, self.wires.of(node));
            }
            *remembered = Some(note_of(disk));
            for request in recorder.archive_requests().collect::<Vec<_>>() {
                if let ArchiveRequest::Upload(upload) = &request {
                    self.uploaded_frames += upload.frames.len();
                }
                if let ArchiveRequest::Check(_, frames) = &request {
                    self.checks.extend(frames.first().map(|first| (first, frames.len())));
                }
                let event = match self.archive_down || *archive_down {
                    true => MemoryArchive::refuse(request),
                    false => own_archive.as_mut().unwrap_or(&mut self.archive).serve(request, disk),
                };
                recorder.on_archive(now, event, self.wires.of(node));
            }
        }
        self.operator.iter_mut().for_each(|operator| operator.wake(now, self.wires.of(OPERATOR)));
    }

    fn film(&mut self) {
        let Some(uploader) = &mut self.uploader else { return };
        let mut sent = Vec::new();
        if self.filming && self.now.0 % take().frame_interval().0 == 0 {
            for unit in take().tracks().map(|track| unit(track, self.frames)) {
                let checksum = unit.header.checksum ^ self.scene;
                let unit = Arc::new(Unit::hollow(Header { checksum, ..unit.header }));
                uploader.push(self.now, &unit);
                let reached = self.homes.iter().take(if self.trunk { 2 } else { 1 });
                sent.extend(reached.map(|&home| (home, unit.clone())));
            }
            self.frames += 1;
        }
        for (index, &home) in self.homes.iter().enumerate().take(if self.helping { 2 } else { 1 }) {
            let backlog = uploader.backlog(self.now, index, STEP, 20_000);
            sent.extend(backlog.into_iter().map(|unit| (home, unit)));
        }
        for (home, unit) in sent.into_iter().filter(|_| self.uplink) {
            if let Some(recorder) = &mut self.relays[home].recorder {
                recorder.record(self.now, self.key.call.clone(), None, unit);
            }
        }
        uploader.wake(self.now, self.wires.of(CAMERA));
        self.outputs.extend(uploader.outputs());
    }
}
