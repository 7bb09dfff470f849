//! Flows that share one link: our sender, and a download under CUBIC.

use std::collections::VecDeque;
use std::net::SocketAddr;

use panorelay_cc::{Receiver, Sender};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::unit::{Header, TakeId, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Fragment, Media, Message, TransportFeedback};

use crate::harness::{Flow, InFlight, Path};

/// What QUIC adds to a datagram.
const QUIC_BYTES: usize = 30;
const PACKET_BYTES: usize = 1400;
const FEEDBACK_INTERVAL: TimeDelta = TimeDelta(16_667);
const FRAME_INTERVAL: TimeDelta = TimeDelta(33_333);

/// Our sender and receiver.
pub struct Ours {
    sender: Sender<()>,
    receiver: Receiver,
    media: InFlight<Media<'static>>,
    feedback: InFlight<TransportFeedback>,
    feedback_at: Time,
    send_at: Time,
    /// How fast the receiver's clock gains on the sender's.
    pub drift: f64,
    /// The share of its rate that the application uses, a frame at a time. Without one it is greedy.
    pub usage: Option<f64>,
    frame_at: Time,
    frames: u32,
    waiting_bytes: usize,
    /// The most packets that the receiver keeps of those that arrive together: the newest.
    pub receive_queue: usize,
    /// The packets that the sender has declared lost.
    pub declared_lost: usize,
    /// The bitrate of its essential data, which is all that it sends in an overload.
    base: Option<Rate>,
    /// The time between its bursts, unless that is zero, and when the next then goes.
    pub gap: TimeDelta,
    resumes: Time,
}

impl Ours {
    /// A greedy sender that starts at this rate.
    pub fn new(mbps: f64) -> Self {
        Self {
            sender: Sender::new(Time(0), Rate::mbps(mbps)),
            receiver: Receiver::default(),
            media: InFlight::default(),
            feedback: InFlight::default(),
            feedback_at: Time(0),
            send_at: Time(0),
            drift: 0.0,
            usage: None,
            frame_at: Time(0),
            frames: 0,
            waiting_bytes: 0,
            receive_queue: usize::MAX,
            declared_lost: 0,
            base: None,
            gap: TimeDelta::ZERO,
            resumes: Time(0),
        }
    }

    /// A video encoder that uses this share of the sender's rate, with a keyframe each second.
    pub fn video(mbps: f64, usage: f64) -> Self {
        Self { usage: Some(usage), ..Self::new(mbps) }
    }

    /// A greedy sender that has a base of this bitrate, as a relay's feed does.
    pub fn feed(base_mbps: f64) -> Self {
        let base = Rate::mbps(base_mbps);
        let mut feed = Self { base: Some(base), ..Self::new(base_mbps * 4.0) };
        feed.sender.set_min_rate(base * 2.0);
        feed
    }

    fn send(&mut self, now: Time, path: &mut Path<'_>) {
        if now >= self.frame_at {
            (self.frame_at, self.send_at) = (now + FRAME_INTERVAL, now);
            let rate = self.usage.map_or(Rate::UNLIMITED, |it| self.sender.payload_rate() * it);
            let frame = rate.bytes_in(FRAME_INTERVAL);
            self.frames += 1;
            let weight = if self.frames.is_multiple_of(30) { 3.9 } else { 0.9 };
            self.waiting_bytes =
                (self.waiting_bytes + (frame as f64 * weight) as usize).min(8 * frame);
            if let Some(base) = self.base.filter(|_| self.sender.is_overloaded()) {
                self.waiting_bytes = base.bytes_in(FRAME_INTERVAL);
            }
        }
        let wire = &mut Wire { now, path, media: &mut self.media };
        if now >= if self.gap > TimeDelta::ZERO { self.resumes } else { self.send_at } {
            self.sender.space_bursts(self.gap);
            self.resumes = now + self.gap;
            let bytes = self.sender.room(now).min(self.waiting_bytes);
            self.waiting_bytes -= bytes;
            let (take, track, len) = (TakeId(1), Track::BASE, bytes as u32);
            let header = Header {
                take,
                track,
                frame: 0,
                parent: None,
                captured: now,
                size: len,
                checksum: 0,
            };
            let run = Fragment { header, offset: 0, len, bytes: &[] };
            self.sender.send(now, [((), run)], ConnId(0), wire);
            self.send_at = self.sender.refill_at(now);
        }
        self.sender.probe(now, ConnId(0), wire);
    }
}

impl Flow for Ours {
    fn step(&mut self, now: Time, path: &mut Path<'_>) -> usize {
        let (mut received, drift) = (0, self.drift);
        let theirs = |time: Time| time + TimeDelta(time.0) * drift;
        let arrived: Vec<_> = std::iter::from_fn(|| self.media.pop(now)).collect();
        let discarded = arrived.len().saturating_sub(self.receive_queue);
        for (at, media) in arrived.into_iter().skip(discarded) {
            self.receiver.on_media(theirs(at), &media);
            received += media.encoded_len() + QUIC_BYTES;
        }
        if now >= self.feedback_at {
            self.feedback_at = now + FEEDBACK_INTERVAL;
            self.feedback.push(path.backward(now, 100), self.receiver.arrivals(theirs(now)));
        }
        while let Some((_, feedback)) = self.feedback.pop(now) {
            self.sender.on_feedback(now, &feedback);
            while self.sender.pop_lost().is_some() {
                self.declared_lost += 1;
            }
            self.send_at = now;
        }
        self.send(now, path);
        received
    }

    fn rate(&self) -> Rate {
        self.sender.rate()
    }
}

struct Wire<'a, 'p> {
    now: Time,
    path: &'a mut Path<'p>,
    media: &'a mut InFlight<Media<'static>>,
}

impl Net for Wire<'_, '_> {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("a sender only sends datagrams")
    }

    fn close(&mut self, _: ConnId) {}

    fn send(&mut self, _: ConnId, _: Message) {}

    fn send_datagram(&mut self, _: ConnId, datagram: Datagram<'_>) {
        let Datagram::Media(media) = datagram else { return };
        let media = media.hollow();
        self.media.push(self.path.forward(self.now, media.encoded_len() + QUIC_BYTES), media);
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        PACKET_BYTES
    }
}

/// The congestion window of RFC 9438, as TCP and stock QUIC run it.
pub struct Cubic {
    /// When each packet was sent, when its fate is known, and whether it arrived.
    flying: VecDeque<(Time, Time, bool)>,
    window: f64,
    /// What Reno would have, which CUBIC never falls below.
    reno_window: f64,
    /// The last reduction, and the window before it.
    reduced: Option<(Time, f64)>,
    rtt: TimeDelta,
}

impl Cubic {
    const SCALE: f64 = 0.4;
    const KEEP: f64 = 0.7;

    pub fn new() -> Self {
        let (flying, rtt) = (VecDeque::new(), TimeDelta::ms(40));
        Self { flying, window: 10.0, reno_window: 10.0, reduced: None, rtt }
    }

    fn grow(&mut self, now: Time) {
        let Some((at, before)) = self.reduced else { return self.window += 1.0 };
        let plateau_s = (before * (1.0 - Self::KEEP) / Self::SCALE).cbrt();
        let target = before + Self::SCALE * ((now - at).as_secs() - plateau_s).powi(3);
        self.reno_window += 3.0 * (1.0 - Self::KEEP) / (1.0 + Self::KEEP) / self.window;
        self.window += ((target - self.window) / self.window).clamp(0.0, 0.5);
        self.window = self.window.max(self.reno_window);
    }
}

impl Flow for Cubic {
    fn step(&mut self, now: Time, path: &mut Path<'_>) -> usize {
        let mut received = 0;
        while let Some((sent, _, arrived)) = self.flying.pop_front_if(|it| it.1 <= now) {
            if arrived {
                received += PACKET_BYTES;
                self.rtt += (now - sent - self.rtt) * 0.125;
                self.grow(now);
            } else if self.reduced.is_none_or(|(at, _)| sent > at) {
                self.reduced = Some((now, self.window));
                self.window = (self.window * Self::KEEP).max(2.0);
                self.reno_window = self.window;
            }
        }
        while (self.flying.len() as f64) < self.window {
            let fate = path.forward(now, PACKET_BYTES);
            let known = fate.map_or(now + self.rtt, |at| at + crate::RTT * 0.5);
            self.flying.push_back((now, known, fate.is_some()));
        }
        received
    }

    fn rate(&self) -> Rate {
        Rate::of((self.window * PACKET_BYTES as f64) as usize, self.rtt)
    }
}
