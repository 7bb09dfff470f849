//! One sender's connection, without I/O: packets go in, and packets and FLV come out.
//!
//! str0m does ICE, DTLS and SRTP. It asks for lost packets again, and reports when each packet arrived, by which the
//! sender sets its bitrate.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use str0m::bwe::Bitrate;
use str0m::format::Codec;
use str0m::media::{KeyframeRequestKind, MediaData, Mid};
use str0m::net::{Protocol, Receive};
use str0m::rtp::RawPacket;
use str0m::{Event, Input, Output as Polled, Rtc};

use super::ceiling::Ceiling;
use super::check;
use super::lip_sync::{LipSync, Stamp};
use super::offer::{Agreement, BadOffer, agree};
use super::opening::Opening;
use super::tags;
use super::tail::Tail;

/// A sender that is not heard for this long has gone. While it is there, ICE has it ask every 5 s whether it may send.
const SILENCE: Duration = Duration::from_secs(12);
/// How often a keyframe is asked for. A new tiler must decode from the last one on.
pub const KEYFRAME_INTERVAL: Duration = Duration::from_secs(4);
/// How long a keyframe is awaited before it is asked for again.
const KEYFRAME_WAIT: Duration = Duration::from_secs(1);
/// A stream is refused once so many of its pictures have been stamped before the last.
const MAX_REORDERED: u32 = 10;
/// str0m waits three round trips for a missing packet, which is never as long as this.
const LONGEST_REPAIR: Duration = Duration::from_secs(10);
const MAX_PREFACE_BYTES: usize = 1 << 16;
const NO_MEDIA: &str = "the camera has connected, but has sent neither pictures nor sound";
const NO_ECDSA: &str =
    "the camera has no certificate of ECDSA, which WebRTC requires: give it one in place of RSA";

/// What a session needs done.
pub enum Output {
    /// A packet is to be sent.
    Send(SocketAddr, Vec<u8>),
    /// The next bytes of the stream.
    Flv(Bytes),
    /// Nothing, until this moment or the next packet.
    Wait(Instant),
    /// Nothing any more.
    End(Ending),
}

/// How a session has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// One end has said goodbye.
    Closed,
    /// No connection was ever made.
    Unreached,
    /// The sender has fallen silent.
    BrokenOff,
    /// What it sends cannot be used, for this reason.
    Unusable(String),
}

/// One sender's connection.
pub struct Session {
    /// Whether H.264 without colour tags has the matrix of BT.601.
    pub is_bt601: bool,
    rtc: Rtc,
    /// Where the sender was told to send.
    addresses: Vec<SocketAddr>,
    /// Whether any packet has come, and whether the handshake has succeeded.
    is_reached: bool,
    has_connected: bool,
    /// When it had connected, until any picture or sound has come.
    awaits_media: Option<Instant>,
    /// What has come of pictures after the last whole one.
    tail: Tail,
    /// When its last packet arrived, or the session began.
    heard: Instant,
    /// When the first keyframe arrived. The stream begins with that.
    began: Option<Instant>,
    /// How many pictures are known to be missing before that.
    lost_before: u32,
    /// What has come apart from any slice before that, such as H.264's parameter sets.
    preface: Vec<u8>,
    opening: Opening,
    is_closing: bool,
    sync: LipSync,
    ceiling: Ceiling,
    /// What the times of sending are counted from, and a limit that the sender has yet to be told, in bits a second.
    epoch: Instant,
    untold_bps: Option<f64>,
    /// The track of pictures, and when it is next asked for a keyframe.
    request: Option<(Mid, Instant)>,
    /// Whether pictures have been lost since the last keyframe, or none has come.
    needs_keyframe: bool,
    /// The timestamp of the last picture, and how many have been before their last.
    last_picture_s: f64,
    reordered: u32,
    flv: VecDeque<Bytes>,
    ending: Option<Ending>,
}

impl Session {
    /// A session and its answer, for a sender that is to send to any of some `addresses`.
    pub fn answer(
        now: Instant,
        offer: &str,
        addresses: Vec<SocketAddr>,
    ) -> Result<(Self, String), BadOffer> {
        let Agreement { rtc, answer, has_sound } = agree(offer, &addresses, now)?;
        let session = Self {
            is_bt601: false,
            rtc,
            addresses,
            is_reached: false,
            has_connected: false,
            awaits_media: None,
            tail: Tail::default(),
            heard: now,
            began: None,
            lost_before: 0,
            preface: Vec::new(),
            opening: Opening::default(),
            is_closing: false,
            sync: LipSync::default(),
            ceiling: Ceiling::default(),
            epoch: now,
            untold_bps: None,
            request: None,
            needs_keyframe: false,
            last_picture_s: f64::MIN,
            reordered: 0,
            flv: [tags::start(has_sound)].into(),
            ending: None,
        };
        Ok((session, answer))
    }

    /// The name by which the sender's checks of ICE ask for it.
    pub fn user_name(&mut self) -> String {
        self.rtc.direct_api().local_ice_credentials().ufrag
    }

    /// Takes a packet. [Poll](Self::poll) it until it waits, before it is given anything more.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) {
        if self.began.is_some() || !self.opening.holds(now, from, packet) {
            self.take_packet(now, from, packet);
        }
    }

    fn take_packet(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) {
        let password = || self.rtc.direct_api().local_ice_credentials().pass;
        let mended = check::with_priority(packet, password);
        let packet = mended.as_deref().unwrap_or(packet);
        // Behind NAT, a packet arrives at another address than it was sent to.
        let to = self.addresses.iter().find(|it| it.is_ipv4() == from.is_ipv4());
        if let Some(Ok(packet)) = to.map(|&to| Receive::new(Protocol::Udp, from, to, packet)) {
            self.is_reached = true;
            self.heard = if self.has_connected { now } else { self.heard };
            self.handle(Input::Receive(now, packet));
        }
    }

    /// Lets time pass. The same holds as for a packet.
    pub fn tick(&mut self, now: Instant) {
        self.handle(Input::Timeout(now));
    }

    /// Says goodbye to the sender, once all that has come from it has been taken.
    pub fn close(&mut self) {
        self.opening.hurry();
        self.is_closing = true;
    }

    /// Has str0m give out the pictures that wait behind a missing packet, since no repair will come now.
    fn finish(&mut self) {
        self.ending.get_or_insert(Ending::Closed);
        let mut api = self.rtc.direct_api();
        if let Some(stream) = self.request.and_then(|it| api.stream_rx_by_mid(it.0, None)) {
            stream.suppress_nack(true);
            self.handle(Input::Timeout(self.heard + LONGEST_REPAIR));
        }
    }

    /// Whether its sender has reached it, and they have not agreed on keys.
    pub fn is_in_handshake(&self) -> bool {
        self.is_reached && !self.has_connected
    }

    /// To be asked once it has ended: how many pictures were sent after the last whole one, and lack a packet.
    pub fn lost_at_end(&self) -> u64 {
        self.tail.lost()
    }

    /// What is to be done next.
    pub fn poll(&mut self, now: Instant) -> Output {
        loop {
            if let Some(bytes) = self.flv.pop_front() {
                return Output::Flv(bytes);
            }
            match self.rtc.poll_output() {
                Ok(Polled::Transmit(it)) => {
                    return Output::Send(it.destination, it.contents.into());
                }
                Ok(Polled::Event(event)) => self.see(now, event),
                Ok(Polled::Timeout(_))
                    if let Some((at, from, packet)) = self.opening.release(now) =>
                {
                    self.take_packet(at, from, &packet);
                }
                Ok(Polled::Timeout(_)) if std::mem::take(&mut self.is_closing) => {
                    // One that has yet to connect needs no goodbye.
                    _ = self.rtc.close();
                    self.finish();
                }
                Ok(Polled::Timeout(_)) if self.ask_for_keyframe(now) || self.tell_limit() => {}
                Ok(Polled::Timeout(at)) => return self.wait(now, at),
                // A picture that cannot be put together is gone, like one that never came.
                Err(str0m::RtcError::Packet(..)) => self.lose_pictures(now),
                Err(error) => return Output::End(failure(&error)),
            }
        }
    }

    fn wait(&mut self, now: Instant, until: Instant) -> Output {
        let is_gone = now >= self.heard + SILENCE || !self.rtc.is_alive();
        let silent_at = self.awaits_media.unwrap_or(self.heard).min(self.heard) + SILENCE;
        match self.ending.clone() {
            Some(ending) => Output::End(ending),
            None if is_gone && self.has_connected => Output::End(Ending::BrokenOff),
            None if is_gone => Output::End(Ending::Unreached),
            None if now >= silent_at => Output::End(Ending::Unusable(NO_MEDIA.into())),
            None => Output::Wait(until.min(self.opening.deadline().unwrap_or(silent_at))),
        }
    }

    fn handle(&mut self, input: Input) {
        if let Err(error) = self.rtc.handle_input(input) {
            self.ending.get_or_insert(failure(&error));
        }
    }

    fn see(&mut self, now: Instant, event: Event) {
        self.awaits_media.take_if(|_| matches!(event, Event::MediaData(_)));
        match event {
            Event::Connected => {
                (self.has_connected, self.heard, self.awaits_media) = (true, now, Some(now))
            }
            Event::MediaData(data) if data.params.spec().codec == Codec::Opus => {
                let time_ms = self.time_ms(&data, true);
                self.flv.extend(time_ms.map(|time_ms| tags::opus(time_ms, &data.data)));
            }
            Event::MediaData(data) if self.awaits_h264(&data) && !tags::has_slice(&data.data) => {
                self.preface.extend_from_slice(&data.data);
                self.preface.drain(..self.preface.len().saturating_sub(MAX_PREFACE_BYTES));
            }
            Event::MediaData(data) => self.see_picture(now, &data),
            Event::RawPacket(packet) => {
                let RawPacket::RtpRx(header, payload) = *packet else { return };
                self.tail.see_packet(*header.ssrc, header.timestamp, header.marker);
                if let Some(sent) = header.ext_vals.abs_send_time {
                    let sent_s =
                        (sent - self.epoch).as_secs_f64() - (self.epoch - sent).as_secs_f64();
                    let limit_bps = self.ceiling.see(self.heard, sent_s, payload.len());
                    self.untold_bps = limit_bps.or(self.untold_bps);
                }
            }
            Event::Closed => self.finish(),
            _ => {}
        }
    }

    fn awaits_h264(&self, data: &MediaData) -> bool {
        self.began.is_none() && data.params.spec().codec == Codec::H264
    }

    fn see_picture(&mut self, now: Instant, data: &MediaData) {
        let joined = self
            .awaits_h264(data)
            .then(|| [&std::mem::take(&mut self.preface), &data.data[..]].concat());
        let mut api = self.rtc.direct_api();
        if let Some(stream) = api.stream_rx_by_mid(data.mid, None) {
            self.tail.see_picture(*stream.ssrc(), data.time.numer() as u32);
        }
        // A keyframe whose first packets are missing passes for whole if a slice begins in the next.
        let is_key = data.is_keyframe() && joined.as_deref().is_none_or(tags::has_configuration);
        if self.request.is_none() {
            self.request = Some((data.mid, now));
            self.lost_before += u32::from(!data.is_keyframe());
        }
        if !data.contiguous {
            self.lose_pictures(now);
        }
        if is_key {
            if self.began.is_none() {
                self.began = Some(data.network_time);
                self.flv.extend((self.lost_before > 0).then(|| tags::loss_of(self.lost_before)));
            }
            self.request = Some((data.mid, now + KEYFRAME_INTERVAL));
            self.needs_keyframe = false;
        }
        let stamp_s = data.time.as_seconds();
        self.reordered += u32::from(stamp_s < std::mem::replace(&mut self.last_picture_s, stamp_s));
        if self.reordered >= MAX_REORDERED {
            let why =
                "its pictures come out of order, which WebRTC does not allow: turn B-frames off";
            self.ending.get_or_insert(Ending::Unusable(why.into()));
        }
        match (self.time_ms(data, false), data.params.spec().codec) {
            (Some(time_ms), Codec::Vp8) => {
                self.flv.push_back(tags::vp8(time_ms, is_key, &data.data))
            }
            (Some(time_ms), _) => self.flv.extend(tags::h264(
                time_ms,
                is_key,
                self.is_bt601,
                joined.as_deref().unwrap_or(&data.data),
            )),
            (None, _) => self.lost_before += 1,
        }
    }

    /// Marks the loss in the stream, and has a keyframe asked for unless one is on its way.
    fn lose_pictures(&mut self, now: Instant) {
        match self.began {
            Some(_) => self.flv.push_back(tags::loss()),
            None => self.lost_before += 1,
        }
        if !std::mem::replace(&mut self.needs_keyframe, true) {
            self.request = self.request.map(|(track, _)| (track, now));
        }
    }

    /// Asks if that is due, and says whether it has. A browser makes no keyframe unasked.
    fn ask_for_keyframe(&mut self, now: Instant) -> bool {
        let Some((track, due)) = self.request.as_mut().filter(|it| it.1 <= now) else {
            return false;
        };
        *due = now + KEYFRAME_WAIT;
        if let Some(stream) = self.rtc.direct_api().stream_rx_by_mid(*track, None) {
            stream.request_keyframe(KeyframeRequestKind::Pli);
        }
        true
    }

    /// Tells the sender of a new limit if there is one, and says whether it has.
    fn tell_limit(&mut self) -> bool {
        let Some((bps, (track, _))) = self.untold_bps.take().zip(self.request) else {
            return false;
        };
        if let Some(stream) = self.rtc.direct_api().stream_rx_by_mid(track, None) {
            stream.request_remb(Bitrate::bps(bps as u64));
        }
        true
    }

    /// None until the stream has begun.
    fn time_ms(&mut self, data: &MediaData, is_sound: bool) -> Option<u32> {
        let arrived_s = data.network_time.saturating_duration_since(self.began?).as_secs_f64();
        let captured_s = data.last_sender_info.and_then(|report| {
            let ticks = (data.time.numer() as u32).wrapping_sub(report.rtp_time.numer() as u32);
            let reported_s = report.ntp_time.duration_since(UNIX_EPOCH).ok()?.as_secs_f64();
            Some(reported_s + f64::from(ticks as i32) / f64::from(data.time.denom()))
        });
        let stamp = Stamp { is_sound, rtp_s: data.time.as_seconds(), arrived_s, captured_s };
        Some((self.sync.time_s(stamp) * 1e3).round() as u64 as u32)
    }
}

fn failure(error: &str0m::RtcError) -> Ending {
    let words = format!("the camera's WebRTC has failed: {error}");
    // Only a certificate of ECDSA is asked for, so a sender with another shows none. str0m has no type for that.
    Ending::Unusable(if words.contains("no client certificate") { NO_ECDSA.into() } else { words })
}
