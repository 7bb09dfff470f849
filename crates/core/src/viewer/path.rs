//! A viewer's connection to one relay: what has come on it, and when to report.

use crate::hop::Receiver;
use crate::machine::{ConnId, Net};
use crate::member::RelayId;
use crate::quantity::{Rate, Span, Time};
use crate::screen::Screen;
use crate::unit::{Frame, Header, TakeId, Track};
use crate::wire::{Arrivals, Datagram, Media, Report, Start};

/// An edge gets a report with each look, but no more often than relays take them.
const REPORT_GAP: Span = Span::ms(5);
/// It gets one this soon after a packet, or after this many, and this often in any case.
const CONFIRM_AFTER: Span = Span::ms(20);
const CONFIRM_PACKETS: usize = Arrivals::MAX_PACKETS / 3;
const EDGE_EVERY: Span = Span::ms(33);
/// A standby gets one this often, and again sooner if it has not answered.
const STANDBY_EVERY: Span = Span::ms(1000);
const STANDBY_RETRY: Span = Span::ms(250);

/// How long the base's rate is averaged over.
const BASE_MEMORY: Span = Span::ms(100);
/// After this much silence, a new start is a round trip quicker than finding out what was lost.
const RESTART_AFTER: Span = Span::ms(300);
/// With a report unanswered for the first of these a path is mute, and for the second, gone.
const MUTE_AFTER: Span = Span::ms(400);
const GONE_AFTER: Span = Span::ms(800);

pub(super) struct Path {
    pub conn: ConnId,
    pub relay: RelayId,
    pub dialled: Time,
    pub welcomed: Option<Time>,
    /// Whether its relay is draining.
    pub leaving: bool,
    /// False from when its relay says that the call has no camera.
    pub has_camera: bool,
    /// When it was last turned to, while media is wanted from it.
    pub active_since: Option<Time>,
    /// When a unit's bytes last came, or any other answer.
    pub heard: Time,
    /// When it last showed that it has a live base, by sending some or by answering as a standby.
    pub vouched: Time,
    /// The newest base whose end has come on it.
    pub newest: Option<(TakeId, Frame)>,
    /// When it last showed that more of the base is on its way, unless that has come.
    pub working: Option<Time>,
    /// The edge that it was last told it stands by for.
    pub beside: Option<RelayId>,
    /// When the first report since the last answer left.
    owing_since: Option<Time>,
    /// The count to put in reports until media flows.
    start: Option<u32>,
    /// The base's bytes lately, fading with time, and when the last came.
    base_bytes: f64,
    base_at: Time,
    receiver: Receiver,
    /// When the last report left, and when the next will. None until the connection opens.
    reports: Option<(Time, Time)>,
}

impl Path {
    pub fn new(now: Time, conn: ConnId, relay: RelayId) -> Self {
        Self {
            conn,
            relay,
            dialled: now,
            welcomed: None,
            leaving: false,
            has_camera: true,
            active_since: None,
            heard: now,
            vouched: now,
            newest: None,
            working: None,
            beside: None,
            owing_since: None,
            start: None,
            base_bytes: 0.0,
            base_at: now,
            receiver: Receiver::default(),
            reports: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.active_since.is_some()
    }

    /// Whether it has lately shown a live base, beyond welcoming the viewer.
    pub fn has_answered(&self, now: Time) -> bool {
        self.welcomed.is_some_and(|at| self.vouched > at)
            && now - self.vouched < STANDBY_EVERY * 1.5
    }

    /// Whether its reports have gone unanswered for longer than any round trip.
    pub fn is_mute(&self, now: Time) -> bool {
        self.owing_since.is_some_and(|since| now - since > MUTE_AFTER)
    }

    /// Whether it has been mute for so long that its relay must be dead or out of reach.
    pub fn is_gone(&self, now: Time) -> bool {
        // A relay without a camera answers a standby only by saying so, once a second.
        let by_notices = !self.has_camera && !self.is_active();
        let patience = GONE_AFTER + if by_notices { STANDBY_EVERY } else { Span::ZERO };
        self.owing_since.is_some_and(|since| now - since > patience)
    }

    /// Has it report as often as an edge does, without asking for media.
    pub fn poll(&mut self) {
        if let Some((last, _)) = self.reports {
            self.report_by(last + EDGE_EVERY);
        }
    }

    pub fn rate(&self) -> Rate {
        self.receiver.rate()
    }

    /// The rate at which anything has been coming in the last moments.
    pub fn flow(&self, now: Time) -> Rate {
        self.receiver.flow(now)
    }

    /// The rate at which the base has been coming in the last moments.
    pub fn base_rate(&self, now: Time) -> Rate {
        Rate::of(self.recent_base_bytes(now) as usize, BASE_MEMORY)
    }

    fn recent_base_bytes(&self, now: Time) -> f64 {
        self.base_bytes * (-((now - self.base_at) / BASE_MEMORY)).exp()
    }

    /// Whether media is wanted from it, and has stopped for so long that its relay's idea of the
    /// viewer is of no more use.
    pub fn needs_restart(&self, now: Time) -> bool {
        self.is_active() && self.start.is_none() && now - self.heard > RESTART_AFTER
    }

    /// Asks for media, as the viewer's `count`th start.
    pub fn activate(&mut self, now: Time, count: u32) {
        self.active_since.get_or_insert(now);
        self.start = Some(count);
        self.report_by(now);
    }

    pub fn deactivate(&mut self, now: Time) {
        self.start = None;
        if self.active_since.take().is_some() {
            self.report_by(now);
        }
    }

    pub fn on_opened(&mut self, now: Time) {
        self.reports = Some((now - REPORT_GAP, now));
    }

    pub fn on_welcome(&mut self, now: Time) {
        (self.welcomed, self.heard, self.vouched) = (Some(now), now, now);
        self.owing_since = None;
    }

    /// Its relay has said whether the call has a camera.
    pub fn on_camera(&mut self, now: Time, has_camera: bool) {
        if has_camera && !self.has_camera {
            self.vouched = now;
        }
        (self.has_camera, self.heard) = (has_camera, now);
        // This does not show that reports get through. An edge has signs of life to show that by.
        if !self.is_active() {
            self.owing_since = None;
        }
    }

    /// Its relay has answered a report without media.
    pub fn on_sign(&mut self, now: Time, is_queued: bool) {
        self.working = is_queued.then_some(now).or(self.working);
        (self.heard, self.owing_since) = (now, None);
        if let Some((last, next)) = self.reports.as_mut().filter(|_| self.active_since.is_none()) {
            (self.vouched, *next) = (now, *last + STANDBY_EVERY);
        }
    }

    pub fn on_look(&mut self, now: Time) {
        if self.is_active() {
            self.report_by(now);
        }
    }

    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        self.receiver.on_media(now, media);
        for fragment in &media.fragments {
            let Header { take, track, frame, size, .. } = fragment.header;
            let ends_base = track == Track::BASE && fragment.offset + fragment.len == size;
            if ends_base && Some((take, frame)) > self.newest {
                (self.newest, self.vouched, self.working) = (Some((take, frame)), now, None);
            }
            if track == Track::BASE {
                self.base_bytes = self.recent_base_bytes(now) + f64::from(fragment.len);
                self.base_at = now;
                if Some((take, frame)) > self.newest {
                    self.working = Some(now);
                }
            }
            (self.heard, self.owing_since, self.start) = (now, None, None);
        }
        // Media on a standby means that it has missed being told to stop.
        let many = self.receiver.untold() >= CONFIRM_PACKETS;
        self.report_by(if many { now } else { now + CONFIRM_AFTER });
    }

    /// Sends a report if one is due. `rate` is the link's, as seen on any path.
    pub fn report(&mut self, now: Time, screen: &Screen, rate: Rate, net: &mut dyn Net) {
        if now < self.deadline() {
            return;
        }
        let active = self.is_active();
        let every = match (active, self.has_camera) {
            (true, _) => EDGE_EVERY,
            (false, true) => STANDBY_RETRY,
            (false, false) => STANDBY_EVERY,
        };
        self.reports = Some((now, now + every));
        self.owing_since.get_or_insert(now);
        let start = self.start.map(|count| Start {
            count,
            rate,
            holds: screen.holds(),
            partial: screen.partial(),
        });
        let arrivals = self.receiver.arrivals(now);
        let report = Report { arrivals, active, view: screen.view(), due: screen.due(), start };
        net.send_datagram(self.conn, Datagram::Report(report));
    }

    pub fn deadline(&self) -> Time {
        self.reports.map_or(Time::NEVER, |(_, next)| next)
    }

    fn report_by(&mut self, at: Time) {
        if let Some((last, next)) = &mut self.reports {
            *next = (*next).min(at.max(*last + REPORT_GAP));
        }
    }
}
