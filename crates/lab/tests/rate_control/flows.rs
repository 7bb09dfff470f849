//! Greedy flows that share one link: a hop, and a download under CUBIC.

use std::collections::VecDeque;
use std::net::SocketAddr;

use panorelay_cc::{Receiver, Sender};
use panorelay_lab::link::LinkDirection;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::unit::{Header, TakeId, Track};
use panorelay_proto::wire::{Datagram, Fragment, Media, Message, TransportFeedback};

/// What QUIC adds to a datagram.
const QUIC_BYTES: usize = 30;
const PACKET_BYTES: usize = 1400;

/// Something that sends as much as it thinks right.
pub trait Flow {
    /// Moves on to `now`, and returns the bytes that have arrived since the last step.
    fn step(
        &mut self,
        now: Time,
        forward: &mut LinkDirection,
        backward: &mut LinkDirection,
    ) -> usize;
    /// The rate that it would tell an application to use.
    fn rate(&self) -> Rate;
}

pub struct Hop {
    sender: Sender<()>,
    receiver: Receiver,
    media: VecDeque<(Time, Media<'static>)>,
    feedback: VecDeque<(Time, TransportFeedback)>,
    report_at: Time,
    send_at: Time,
    /// How fast the receiver's clock gains on the sender's.
    pub drift: f64,
}

impl Hop {
    pub fn new(mbps: f64) -> Self {
        Self {
            sender: Sender::new(Time(0), Rate::mbps(mbps)),
            receiver: Receiver::default(),
            media: VecDeque::new(),
            feedback: VecDeque::new(),
            report_at: Time(0),
            send_at: Time(0),
            drift: 0.0,
        }
    }
}

impl Flow for Hop {
    fn step(
        &mut self,
        now: Time,
        forward: &mut LinkDirection,
        backward: &mut LinkDirection,
    ) -> usize {
        let (mut received, drift) = (0, self.drift);
        let theirs = |time: Time| time + TimeDelta(time.0) * drift;
        while let Some((at, media)) = self.media.pop_front_if(|(at, _)| *at <= now) {
            self.receiver.on_media(theirs(at), &media);
            received += media.encoded_len() + QUIC_BYTES;
        }
        if now >= self.report_at {
            self.report_at = now + TimeDelta(16_667);
            let arrivals = self.receiver.arrivals(theirs(now));
            self.feedback.extend(backward.send(now, 100).map(|at| (at, arrivals)));
        }
        while let Some((_, arrivals)) = self.feedback.pop_front_if(|(at, _)| *at <= now) {
            self.sender.on_arrivals(now, &arrivals);
            while self.sender.pop_lost().is_some() {}
            self.send_at = now;
        }
        let wire = &mut Wire { now, lane: forward, flying: &mut self.media };
        if now >= self.send_at {
            let len = self.sender.room(now) as u32;
            let (take, track, captured) = (TakeId(1), Track::BASE, now);
            let header =
                Header { take, track, frame: 0, parent: None, captured, size: len, checksum: 0 };
            let run = Fragment { header, offset: 0, len, bytes: &[] };
            self.sender.send(now, [((), run)], ConnId(0), wire);
            self.send_at = self.sender.refill_at(now);
        }
        self.sender.probe(now, ConnId(0), wire);
        received
    }

    fn rate(&self) -> Rate {
        self.sender.rate()
    }
}

struct Wire<'a> {
    now: Time,
    lane: &'a mut LinkDirection,
    flying: &'a mut VecDeque<(Time, Media<'static>)>,
}

impl Net for Wire<'_> {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("a hop only sends datagrams")
    }

    fn close(&mut self, _: ConnId) {}

    fn send(&mut self, _: ConnId, _: Message) {}

    fn send_datagram(&mut self, _: ConnId, datagram: Datagram<'_>) {
        let Datagram::Media(media) = datagram else { return };
        let fragments = media.fragments.iter().map(Fragment::hollow).collect();
        let media = Media { number: media.number, fragments, padding: media.padding };
        let arrives = self.lane.send(self.now, media.encoded_len() + QUIC_BYTES);
        self.flying.extend(arrives.map(|at| (at, media)));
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
    round_trip: TimeDelta,
}

impl Cubic {
    const SCALE: f64 = 0.4;
    const KEEP: f64 = 0.7;

    pub fn new() -> Self {
        let (flying, round_trip) = (VecDeque::new(), TimeDelta::ms(40));
        Self { flying, window: 10.0, reno_window: 10.0, reduced: None, round_trip }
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
    fn step(&mut self, now: Time, forward: &mut LinkDirection, _: &mut LinkDirection) -> usize {
        let mut received = 0;
        while let Some((sent, _, arrived)) = self.flying.pop_front_if(|it| it.1 <= now) {
            if arrived {
                received += PACKET_BYTES;
                self.round_trip += (now - sent - self.round_trip) * 0.125;
                self.grow(now);
            } else if self.reduced.is_none_or(|(at, _)| sent > at) {
                self.reduced = Some((now, self.window));
                self.window = (self.window * Self::KEEP).max(2.0);
                self.reno_window = self.window;
            }
        }
        while (self.flying.len() as f64) < self.window {
            let fate = forward.send(now, PACKET_BYTES);
            let known = fate.map_or(now + self.round_trip, |at| at + crate::ROUND_TRIP * 0.5);
            self.flying.push_back((now, known, fate.is_ok()));
        }
        received
    }

    fn rate(&self) -> Rate {
        Rate::of((self.window * PACKET_BYTES as f64) as usize, self.round_trip)
    }
}
