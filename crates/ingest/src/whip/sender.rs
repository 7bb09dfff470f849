//! A sender for tests and the fuzzer, joined to a session in virtual time.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use str0m::change::{SdpAnswer, SdpPendingOffer};
use str0m::format::Codec;
use str0m::media::{Direction, MediaKind, Mid};
use str0m::net::{Protocol, Receive};
use str0m::rtp::RtpWrite;
use str0m::{Candidate, Event, Input, Output as Polled, Rtc, RtcConfig};

use super::{Ending, Output, Session};

pub const SERVER: SocketAddr = address(9000);
pub const CAMERA: SocketAddr = address(5000);
const TICK: Duration = Duration::from_millis(5);

const fn address(port: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), port)
}

/// A sender that has made its offer of pictures and sound.
pub struct Offered {
    pub offer: String,
    rtc: Rtc,
    pending: SdpPendingOffer,
    tracks: [Mid; 2],
    now: Instant,
}

impl Offered {
    pub fn new(config: RtcConfig) -> Self {
        let now = Instant::now();
        let mut rtc = config.set_rtp_mode(true).build(now);
        rtc.add_local_candidate(Candidate::host(CAMERA, "udp").unwrap());
        let mut change = rtc.sdp_api();
        let tracks = [MediaKind::Video, MediaKind::Audio]
            .map(|kind| change.add_media(kind, Direction::SendOnly, None, None, None));
        let (offer, pending) = change.apply().unwrap();
        Self { offer: offer.to_sdp_string(), rtc, pending, tracks, now }
    }

    /// Has a session answer, and lets the two connect.
    pub fn connect(self) -> Pair {
        self.connect_over(Box::new(|_| false))
    }

    /// The same over a link that loses packets from the start.
    pub fn connect_over(self, is_lost: Link) -> Pair {
        let Self { offer, mut rtc, pending, tracks, now } = self;
        let (session, answer) = Session::answer(now, &offer, vec![SERVER]).unwrap();
        rtc.sdp_api().accept_answer(pending, SdpAnswer::from_sdp_string(&answer).unwrap()).unwrap();
        let (numbers, flv, requests, ending, overtakes, overtaken) = Default::default();
        let mut pair = Pair {
            rtc,
            session,
            tracks,
            now,
            numbers,
            flv,
            requests,
            ending,
            is_lost,
            overtakes,
            overtaken,
        };
        pair.wait(Duration::from_millis(500));
        pair
    }
}

/// Whether a packet carries media.
pub fn is_rtp(packet: &[u8]) -> bool {
    packet[0] >> 6 == 2 && !(192..224).contains(&packet[1])
}

/// Says whether one of the sender's packets is lost.
pub type Link = Box<dyn FnMut(&[u8]) -> bool>;

/// A sender and its session.
pub struct Pair {
    pub rtc: Rtc,
    pub session: Session,
    pub now: Instant,
    pub is_lost: Link,
    /// Whether the next packet of RTP is overtaken, and that packet until the one after it has arrived.
    pub overtakes: bool,
    overtaken: Option<Vec<u8>>,
    /// What the session has given.
    pub flv: Vec<u8>,
    pub ending: Option<Ending>,
    /// When the sender was asked for keyframes.
    pub requests: Vec<Instant>,
    tracks: [Mid; 2],
    /// The number of each track's last packet. One that is skipped can never be repaired.
    pub numbers: [u64; 2],
}

impl Pair {
    /// Sends one packet of RTP.
    pub fn send(&mut self, is_sound: bool, timestamp: u32, is_last: bool, payload: &[u8]) {
        let track = usize::from(is_sound);
        let offered = self.rtc.media(self.tracks[track]).unwrap().remote_pts();
        let is_whole = |it: &&str0m::format::PayloadParams| {
            it.spec().codec != Codec::H264 || it.spec().format.packetization_mode == Some(1)
        };
        let codecs = self.rtc.codec_config().params().iter().filter(is_whole);
        let kind = codecs.map(|it| it.pt()).find(|it| offered.contains(it)).unwrap();
        self.numbers[track] += 1;
        let packet = RtpWrite::new(kind, self.numbers[track].into(), timestamp, self.now, payload);
        let mut api = self.rtc.direct_api();
        let stream = api.stream_tx_by_mid(self.tracks[track], None).unwrap();
        stream.write_rtp(packet.marker(is_last).nackable(!is_sound));
        self.settle();
    }

    pub fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = end.min(self.now + TICK);
            self.rtc.handle_input(Input::Timeout(self.now)).unwrap();
            self.settle();
            self.session.tick(self.now);
            self.settle();
        }
    }

    /// Passes packets both ways until neither end has any.
    pub fn settle(&mut self) {
        let mut answers = self.drain_session();
        loop {
            match self.rtc.poll_output().unwrap() {
                Polled::Transmit(it) if (self.is_lost)(&it.contents) => {}
                Polled::Transmit(it)
                    if is_rtp(&it.contents) && std::mem::take(&mut self.overtakes) =>
                {
                    self.overtaken = Some(it.contents.into())
                }
                Polled::Transmit(it) => {
                    for packet in [it.contents.into()].into_iter().chain(self.overtaken.take()) {
                        self.session.receive(self.now, CAMERA, &packet);
                        answers.extend(self.drain_session());
                    }
                }
                Polled::Event(Event::KeyframeRequest(_)) => self.requests.push(self.now),
                Polled::Event(_) => {}
                Polled::Timeout(_) if answers.is_empty() => return,
                Polled::Timeout(_) => {
                    let answer = answers.remove(0);
                    let packet = Receive::new(Protocol::Udp, SERVER, CAMERA, &answer).unwrap();
                    self.rtc.handle_input(Input::Receive(self.now, packet)).unwrap();
                }
            }
        }
    }

    /// Returns the packets that it sends.
    fn drain_session(&mut self) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        while self.ending.is_none() {
            match self.session.poll(self.now) {
                Output::Send(_, packet) => packets.push(packet),
                Output::Flv(bytes) => self.flv.extend(bytes),
                Output::End(ending) => self.ending = Some(ending),
                Output::Wait(_) => break,
            }
        }
        packets
    }
}
