//! QUIC streams against our datagrams: the same units over the same modelled link, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_core::cache::Cache;
use panorelay_core::machine::{ConnId, Net};
use panorelay_core::quantity::{Rate, Span, Time};
use panorelay_core::sphere::{Layout, Projection, Tile};
use panorelay_core::trunk::{Inlet, Priority, Trunk};
use panorelay_core::unit::{Level, TakeId, Track, Unit, UnitId};
use panorelay_core::wire::{Datagram, Message};
use panorelay_lab::link::{Curve, Lane, Link};
use panorelay_lab::source::{Footage, Motion, Payload, Source, Structure};
use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::*;
use rayon::prelude::*;

const TICK: Span = Span(500);
const START: Time = Time(3_000_000);
const FRAMES: u32 = 1800;
const WARM_FRAMES: u32 = 150;
const TURN_FRAMES: u32 = 61;
const DELAY: Span = Span::ms(270);

struct Wire {
    lane: Lane,
    now: Time,
    packets: VecDeque<(Time, Vec<u8>)>,
}

impl Wire {
    fn put(&mut self, bytes: Vec<u8>, headers: usize) {
        if let Ok(at) = self.lane.send(self.now, bytes.len() + headers) {
            self.packets.push_back((at, bytes));
        }
    }
    fn take(&mut self) -> Option<(Time, Vec<u8>)> {
        self.packets.pop_front_if(|it| it.0 <= self.now)
    }
}

impl Net for Wire {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        ConnId(0)
    }
    fn close(&mut self, _: ConnId) {}
    fn send(&mut self, _: ConnId, _: Message) {}
    fn send_datagram(&mut self, _: ConnId, datagram: Datagram<'_>) {
        let mut bytes = Vec::new();
        datagram.encode(&mut bytes);
        self.put(bytes, 30);
    }
    fn max_datagram(&self, _: ConnId) -> usize {
        1400
    }
}

trait Carrier {
    fn push(&mut self, now: Time, units: Vec<Arc<Unit>>);
    /// Returns the units that have become whole.
    fn step(&mut self, down: &mut Wire, up: &mut Wire) -> Vec<UnitId>;
}

impl Carrier for (Trunk, Inlet) {
    fn push(&mut self, now: Time, units: Vec<Arc<Unit>>) {
        for unit in units {
            let base = unit.header.track == Track::BASE;
            self.0.push(now, unit, if base { Priority::Essential } else { Priority::Watched });
        }
    }
    fn step(&mut self, down: &mut Wire, up: &mut Wire) -> Vec<UnitId> {
        let (now, conn, mut whole) = (down.now, ConnId(0), Vec::new());
        while let Some((at, bytes)) = down.take() {
            let Ok(Datagram::Media(media)) = Datagram::decode(&bytes) else { continue };
            whole.extend(
                self.1.on_media(at, &media, conn, up).unwrap().iter().map(|it| it.header.id()),
            );
        }
        self.1.wake(now, conn, up);
        while let Some((_, bytes)) = up.take() {
            let Ok(Datagram::Arrivals(arrivals)) = Datagram::decode(&bytes) else { continue };
            self.0.on_arrivals(now, &arrivals);
        }
        if now >= self.0.deadline() {
            self.0.wake(now, conn, down);
        }
        whole
    }
}

/// A window that is told the link's true size and ignores loss: the best that any controller could do.
#[derive(Clone)]
struct Told(u64);

impl Controller for Told {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        self.0
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }
    fn initial_window(&self) -> u64 {
        self.0
    }
    fn into_any(self: Box<Self>) -> Box<dyn std::any::Any> {
        self
    }
}

impl ControllerFactory for Told {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

struct End {
    endpoint: Endpoint,
    connection: Option<Connection>,
}

impl End {
    fn step(&mut self, now: Instant, from: &mut Wire, to: &mut Wire) {
        while let Some((_, bytes)) = from.take() {
            let scratch = &mut Vec::new();
            match self.endpoint.handle(
                now,
                address(),
                None,
                None,
                bytes::BytesMut::from(&bytes[..]),
                scratch,
            ) {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    self.connection =
                        Some(self.endpoint.accept(incoming, now, scratch, None).unwrap().1);
                }
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    self.connection.as_mut().unwrap().handle_event(event)
                }
                _ => {}
            }
        }
        let Some(connection) = &mut self.connection else { return };
        if connection.poll_timeout().is_some_and(|at| at <= now) {
            connection.handle_timeout(now);
        }
        while connection.poll().is_some() || connection.poll_endpoint_events().is_some() {}
        let mut bytes = Vec::new();
        while connection.poll_transmit(now, 1, &mut bytes).is_some() {
            to.put(std::mem::take(&mut bytes), 0);
        }
    }
}

fn address() -> SocketAddr {
    ([127, 0, 0, 1], 4433).into()
}

struct Streams {
    epoch: Instant,
    ends: [End; 2],
    by_frame: bool,
    opened: i32,
    /// Each stream's units with where they end, and how much of it has been read.
    streams: BTreeMap<StreamId, (VecDeque<(UnitId, usize)>, usize)>,
    accepted: Vec<StreamId>,
}

impl Streams {
    fn new(controller: Arc<dyn ControllerFactory + Send + Sync>, by_frame: bool) -> Self {
        let mut transport = TransportConfig::default();
        let mut acks = AckFrequencyConfig::default();
        acks.max_ack_delay(Some(Duration::from_millis(10)));
        transport
            .congestion_controller_factory(controller)
            .max_concurrent_uni_streams(20_000u32.into())
            .send_window(1 << 30)
            .send_fairness(false)
            .ack_frequency_config(Some(acks))
            .initial_rtt(Duration::from_millis(100))
            .initial_mtu(1430)
            .min_mtu(1430)
            .mtu_discovery_config(None);
        let (transport, epoch) = (Arc::new(transport), Instant::now());
        let own = rcgen::generate_simple_self_signed(["relay".into()]).unwrap();
        let key = rustls::pki_types::PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
        let mut server = ServerConfig::with_single_cert(vec![own.cert.der().clone()], key).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(own.cert.der().clone()).unwrap();
        let mut client = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
        server.transport_config(transport.clone());
        client.transport_config(transport);
        let end = |server| End {
            endpoint: Endpoint::new(Arc::default(), server, false, Some([1; 32])),
            connection: None,
        };
        let mut ends = [end(Some(Arc::new(server))), end(None)];
        ends[1].connection =
            Some(ends[1].endpoint.connect(epoch, client, address(), "relay").unwrap().1);
        Self { epoch, ends, by_frame, opened: 0, streams: BTreeMap::new(), accepted: Vec::new() }
    }
}

impl Carrier for Streams {
    /// The base goes first, and then the oldest stream, as on a trunk.
    fn push(&mut self, _: Time, units: Vec<Arc<Unit>>) {
        let connection = self.ends[0].connection.as_mut().unwrap();
        for units in units.chunk_by(|a, _| self.by_frame && a.header.track != Track::BASE) {
            let Some(id) = connection.streams().open(Dir::Uni) else { continue };
            let (mut stream, mut end, mut ends) = (connection.send_stream(id), 0, VecDeque::new());
            self.opened += 1;
            stream
                .set_priority(
                    i32::from(units[0].header.track == Track::BASE) * 1_000_000 - self.opened,
                )
                .unwrap();
            for unit in units {
                end += stream.write(&[0; 20]).unwrap() + stream.write(&unit.bytes).unwrap();
                ends.push_back((unit.header.id(), end));
            }
            stream.finish().unwrap();
            self.streams.insert(id, (ends, 0));
        }
    }
    fn step(&mut self, down: &mut Wire, up: &mut Wire) -> Vec<UnitId> {
        let (now, mut whole) = (self.epoch + Duration::from_micros(down.now.0 as u64), Vec::new());
        let came = down.packets.front().is_some_and(|it| it.0 <= down.now);
        self.ends[0].step(now, up, down);
        self.ends[1].step(now, down, up);
        let connection = self.ends[1].connection.as_mut().unwrap();
        self.accepted.extend(std::iter::from_fn(|| connection.streams().accept(Dir::Uni)));
        if !came {
            return whole;
        }
        self.accepted.retain(|id| {
            let ((units, read), mut stream) =
                (self.streams.get_mut(id).unwrap(), connection.recv_stream(*id));
            let mut chunks = stream.read(true).unwrap();
            while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                *read += chunk.bytes.len();
            }
            let _ = chunks.finalize();
            whole.extend(
                std::iter::from_fn(|| units.pop_front_if(|it| it.1 <= *read)).map(|it| it.0),
            );
            !units.is_empty()
        });
        whole
    }
}

/// The base and six middle tiles, of which three change every two seconds. Returns how long after
/// its earliest possible arrival each frame could be decoded.
fn run(carrier: &mut dyn Carrier, link: &Link) -> Vec<Span> {
    let layout = Layout { projection: Projection::Erp, columns: 8, rows: 4 };
    let footage = Footage { layout, fps: 30.0, top_rate: Rate::mbps(60.0), motion: Motion::Walk };
    let mut source =
        Source::new(TakeId(1), footage, Structure::default(), Payload::Hollow, link.seed);
    let mut cache = Cache::new(source.take().clone());
    let clean = Link { loss: 0.0, ..link.clone() };
    let [mut down, mut up] = [clean.forward(), clean.backward()].map(|lane| Wire {
        lane,
        now: Time(0),
        packets: VecDeque::new(),
    });
    let (mut came, mut frames, mut now) = (BTreeMap::new(), Vec::new(), Time(0));
    let captured = |frame: u32| START + Span::secs(f64::from(frame) / 30.0);
    while now < captured(FRAMES + 60) {
        // The handshake meets no loss.
        if now == START {
            (down.lane, up.lane) = (link.forward(), link.backward());
        }
        let frame = source.next_frame();
        if now >= captured(frame) {
            source.capture(now).into_iter().for_each(|unit| _ = cache.insert(Arc::new(unit)));
            let tiles = (0..6).map(|it| {
                Track::of(Tile(((frame / TURN_FRAMES * 3 + it) % 32) as u8), Level::Middle)
            });
            let chain =
                |track| cache.chain(UnitId { track, frame }).collect::<Vec<_>>().into_iter().rev();
            let needed: Vec<_> = [Track::BASE].into_iter().chain(tiles).flat_map(chain).collect();
            let new = needed.iter().filter(|it| !came.contains_key(&it.header.id()));
            let fill = |it: &&Arc<Unit>| {
                Arc::new(Unit::seal(
                    TakeId(1),
                    it.header.id(),
                    it.header.parent,
                    now,
                    vec![0; it.header.size as usize].into(),
                ))
            };
            let new: Vec<_> = new.map(fill).collect();
            came.extend(new.iter().map(|it| (it.header.id(), Time::NEVER)));
            frames.push((now, needed.iter().map(|it| it.header.id()).collect::<Vec<_>>()));
            carrier.push(now, new);
        }
        (down.now, up.now) = (now, now);
        for id in carrier.step(&mut down, &mut up) {
            came.entry(id).and_modify(|at| *at = now.min(*at));
        }
        now += TICK;
    }
    let ready = |ids: &[UnitId]| ids.iter().map(|id| came[id]).max().unwrap();
    frames[..FRAMES as usize]
        .iter()
        .map(|(at, ids)| (ready(ids) - *at - link.rtt * 0.5).min(Span::ms(9999)))
        .collect()
}

fn main() {
    println!("frames in time (%), and the median and 95th percentile of a turn's chains (ms)");
    for (rtt_ms, loss) in
        [20, 100, 300].into_iter().flat_map(|rtt| [0.0, 0.01, 0.03].map(|loss| (rtt, loss)))
    {
        print!("| {rtt_ms} | {}% |", loss * 100.0);
        for name in ["datagrams", "told", "told, by frame", "bbr", "cubic"] {
            let runs: Vec<_> = (1..=4)
                .into_par_iter()
                .map(|seed| {
                    let (rate, rtt) = (Rate::mbps(20.0), Span::ms(rtt_ms));
                    let link = Link {
                        rate: Curve::steady(rate),
                        rtt,
                        jitter: Span::ms(3),
                        loss,
                        loss_burst: 3.0,
                        buffer: Span::ms(200),
                        seed,
                    };
                    let told = Arc::new(Told(rate.bytes_in(rtt + Span::ms(30)) as u64));
                    match name {
                        "datagrams" => run(
                            &mut (Trunk::new(Time(0), Rate::mbps(4.0)), Inlet::default()),
                            &link,
                        ),
                        "bbr" => {
                            run(&mut Streams::new(Arc::new(BbrConfig::default()), false), &link)
                        }
                        "cubic" => {
                            run(&mut Streams::new(Arc::new(CubicConfig::default()), false), &link)
                        }
                        _ => run(&mut Streams::new(told, name != "told"), &link),
                    }
                })
                .collect();
            let frames = || runs.iter().flat_map(|run| (0..).zip(run).skip(WARM_FRAMES as usize));
            let in_time =
                frames().filter(|it| *it.1 <= DELAY).count() as f64 / frames().count() as f64;
            let mut turns: Vec<_> = frames()
                .filter(|it: &(u32, _)| it.0 % TURN_FRAMES == 0)
                .map(|it| it.1.0 / 1000)
                .collect();
            turns.sort();
            print!(
                " {name} {:.1}, {}, {} |",
                in_time * 100.0,
                turns[turns.len() / 2],
                turns[turns.len() * 95 / 100]
            );
        }
        println!();
    }
}
