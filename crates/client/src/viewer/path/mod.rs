//! A viewer's connection to one relay: what has come on it, and when to report.

use panorelay_cc::{FecDecoder, Receiver};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Presence;
use panorelay_proto::unit::{Frame, Header, TakeId, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{
    Datagram, Fragment, Media, RelayHeartbeat, Report, Start, TransportFeedback,
};

use crate::playout::Playout;
use crate::viewer::params::params;

const CONFIRM_PACKETS: usize = TransportFeedback::MAX_PACKETS / 3;

/// How long the base's rate is averaged over.
const BASE_MEMORY: TimeDelta = TimeDelta::ms(100);
/// How long the least round trip is remembered.
const RTT_MEMORY: TimeDelta = TimeDelta::ms(10_000);
/// Stands for a relay that has yet to say which it is.
const UNKNOWN: RelayId = RelayId(u32::MAX);
/// When something that has never happened last did. It leaves room to reckon with.
const LONG_AGO: Time = Time(i64::MIN / 2);

/// How long after being dialled a relay may take to say `Welcome`.
#[derive(Clone, Copy, Debug)]
pub(super) struct WelcomeTimeout {
    rtts: f64,
    slack: TimeDelta,
}

impl WelcomeTimeout {
    /// A QUIC handshake and a hello take two RTTs. The slack allows for one lost packet.
    const NATIVE: Self = Self { rtts: 2.5, slack: TimeDelta::ms(200) };
    /// A WebSocket takes four RTTs, and is tried only after WebTransport has had a head start.
    pub const BROWSER: Self = Self { rtts: 4.5, slack: TimeDelta::ms(1000) };
}

pub(super) struct Path {
    pub conn: ConnId,
    pub relay: RelayId,
    pub dialled: Time,
    pub welcomed: Option<Time>,
    pub welcome_timeout: WelcomeTimeout,
    /// Whether its relay is draining.
    pub leaving: bool,
    /// False from when its relay says that the call has no camera.
    pub has_camera: bool,
    /// Since when its relay has been draining or alone.
    pub troubled: Option<Time>,
    /// Whether it has yet to answer since the viewer's own link was out.
    pub is_cut: bool,
    /// When it last answered after having been mute.
    pub recovered: Time,
    /// When its relay last said that it is waiting for the base itself.
    pub starved: Time,
    /// What its relay last said of itself.
    pub heartbeat: RelayHeartbeat,
    /// When it was last turned to, while media is wanted from it.
    pub active_since: Option<Time>,
    /// When a unit's bytes last came, or any other answer.
    pub heard: Time,
    /// When it last answered a start, or got its camera back.
    pub restarted: Time,
    /// When it last did that, or finished a newer base.
    pub vouched: Time,
    /// The newest base whose end has come on it.
    pub newest: Option<(TakeId, Frame)>,
    /// When it last showed that more of the base is on its way, unless that has come.
    working: Option<Time>,
    /// How long its heartbeats take to come when the link has no queue.
    rtt: WindowedMin<TimeDelta>,
    /// The edge that it was last told it stands by for.
    pub beside: Option<RelayId>,
    /// When it ceased to be the edge, until it has answered as a standby.
    pub demoted: Option<Time>,
    /// The presence that its relay was last told.
    pub presence: Option<Box<Presence>>,
    /// How long media takes to reach its relay from another region.
    pub inter_region_delay: TimeDelta,
    /// When a packet of media last came, even an empty or an old one.
    stirred: Time,
    /// When the first report since the last answer left.
    owing_since: Option<Time>,

    start: Option<Unanswered>,
    /// The base's bytes lately, fading with time, and when the last came.
    base_bytes: f64,
    base_at: Time,
    receiver: Receiver,
    pub fec: FecDecoder,
    /// None until the connection opens.
    reports: Option<Reporting>,
}

/// A start that goes in every report until one is answered.
#[derive(Clone, Copy, Debug)]
struct Unanswered {
    count: u32,
    /// When the first of those reports was due.
    since: Time,
}

/// When the last report left, and when the next will.
#[derive(Clone, Copy, Debug)]
struct Reporting {
    last: Time,
    next: Time,
}

impl Path {
    pub fn new(now: Time, conn: ConnId, relay: RelayId) -> Self {
        Self {
            conn,
            relay,
            dialled: now,
            welcomed: None,
            welcome_timeout: WelcomeTimeout::NATIVE,
            leaving: false,
            has_camera: true,
            troubled: None,
            recovered: LONG_AGO,
            starved: LONG_AGO,
            heartbeat: RelayHeartbeat::default(),
            active_since: None,
            heard: now,
            restarted: now,
            vouched: now,
            newest: None,
            working: None,
            rtt: WindowedMin::new(RTT_MEMORY),
            beside: None,
            demoted: None,
            presence: None,
            inter_region_delay: TimeDelta::ZERO,
            stirred: now,
            owing_since: None,
            is_cut: false,
            start: None,
            base_bytes: 0.0,
            base_at: now,
            receiver: Receiver::default(),
            fec: FecDecoder::default(),
            reports: None,
        }
    }

    /// One that has shaken hands with whichever relay was at an address.
    pub fn found(now: Time, conn: ConnId) -> Self {
        let mut path = Self::new(now, conn, UNKNOWN);
        path.on_opened(now);
        path
    }

    /// Its relay, unless that was found and has yet to say which it is.
    pub fn known_relay(&self) -> Option<RelayId> {
        (self.relay != UNKNOWN).then_some(self.relay)
    }

    pub fn is_active(&self) -> bool {
        self.active_since.is_some()
    }

    /// Whether it is being asked for media, or has been offered a start.
    pub fn is_asked(&self) -> bool {
        self.is_active() || self.start.is_some()
    }

    /// Whether it is being asked for media, and has answered that.
    pub fn has_started(&self) -> bool {
        self.is_active() && self.start.is_none()
    }

    /// Whether any of the base has come since it last started, or in answer to an offer.
    pub fn has_delivered(&self) -> bool {
        self.base_at > self.restarted
            && self.active_since.is_some_and(|at| at - self.base_at < params().progress_time)
    }

    /// Whether it could take over: it answers, has the base, and is not about to go.
    pub fn is_ready(&self, now: Time) -> bool {
        self.heartbeat.live && self.has_camera && !self.leaving && !self.is_mute(now)
    }

    /// Whether more of the base is on its way.
    pub fn is_working(&self, now: Time) -> bool {
        self.working.is_some_and(|at| now - at < params().progress_time)
    }

    /// Whether its next frame of the base is late `by` so much, and not even on its way.
    pub fn is_late(&self, now: Time, by: TimeDelta) -> bool {
        self.has_camera && self.newest.is_some() && now - self.vouched > by && !self.is_working(now)
    }

    /// Whether its relay has no base, and no way to get one. One that is new to the call takes a while
    /// to find out that it is alone.
    pub fn is_stranded(&self, now: Time) -> bool {
        let is_fetching = self.has_started() && self.has_camera && self.newest.is_none();
        !self.heartbeat.live
            && (self.heartbeat.alone
                || (is_fetching && now - self.restarted > params().pull_timeout))
    }

    /// Whether it has not been welcomed in the time that this takes on a path of `rtt`.
    pub fn is_overdue(&self, now: Time, rtt: TimeDelta) -> bool {
        let WelcomeTimeout { rtts, slack } = self.welcome_timeout;
        self.welcomed.is_none() && now - self.dialled > rtt * rtts + slack
    }

    /// Whether its relay has nothing to send, or has not even shaken hands.
    pub fn is_useless(&self, now: Time, rtt: TimeDelta) -> bool {
        self.is_stranded(now) || self.is_overdue(now, rtt)
    }

    /// For how long its reports have gone unanswered.
    pub fn owing(&self, now: Time) -> TimeDelta {
        self.owing_since.map_or(TimeDelta::ZERO, |since| now - since)
    }

    /// Whether that is longer than any round trip, or has an outage to explain it.
    pub fn is_mute(&self, now: Time) -> bool {
        self.is_cut || self.owing(now) > params().suspect_after
    }

    /// Whether an answer is overdue on a path of `rtt`.
    pub fn is_unanswered(&self, now: Time, rtt: TimeDelta) -> bool {
        self.owing(now) > rtt + params().answer_margin
    }

    /// Whether it is so long that its relay must be dead or out of reach.
    pub fn is_gone(&self, now: Time) -> bool {
        self.owing(now) > params().failed_after
    }

    /// Whether nothing at all has come for so long that the cluster is worth entering afresh.
    pub fn is_silent(&self, now: Time) -> bool {
        self.owing(now) > params().rejoin_after && now - self.stirred > params().progress_time
    }

    /// Has it report `at` this time without asking for media, unless it has only just done so.
    pub fn poll(&mut self, at: Time) {
        if self.reports.is_some_and(|reports| at - reports.last >= params().poll_interval) {
            self.report_by(at);
        }
    }

    /// Counts the doubts about it from now, if it is in the middle of a unit of the base.
    pub fn reprieve(&mut self, now: Time) {
        if self.is_working(now) {
            (self.restarted, self.vouched) = (now, now);
        }
    }

    pub fn on_leave(&mut self, now: Time) {
        self.leaving = true;
        self.troubled.get_or_insert(now);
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
        self.has_started() && now - self.heard > params().restart_after
    }

    /// Asks for media, as the viewer's `count`th start.
    pub fn activate(&mut self, now: Time, count: u32) {
        self.active_since.get_or_insert(now);
        // Its relay may have taken up the offer already.
        let count = self.start.map_or(count, |offered| offered.count);
        self.start = Some(Unanswered { count, since: now });
        self.report_by(now);
    }

    /// Stops asking for media, but lets its relay begin the `count`th start if it sees fit.
    pub fn offer(&mut self, now: Time, count: u32) {
        self.deactivate(now);
        self.start = Some(Unanswered { count, since: now });
    }

    pub fn is_offering(&self) -> bool {
        !self.is_active() && self.start.is_some()
    }

    pub fn deactivate(&mut self, now: Time) {
        if self.start.take().is_some() | self.active_since.take().is_some() {
            self.report_by(now);
        }
    }

    pub fn on_opened(&mut self, now: Time) {
        self.reports = Some(Reporting { last: now - params().min_report_interval, next: now });
    }

    pub fn on_welcome(&mut self, now: Time) {
        (self.welcomed, self.heard, self.vouched) = (Some(now), now, now);
        self.owing_since = None;
    }

    pub fn on_inter_region_delay(&mut self, ms: u16) {
        self.inter_region_delay = TimeDelta::ms(ms.into());
    }

    /// Its relay has said whether the call has a camera.
    pub fn on_camera(&mut self, now: Time, has_camera: bool) {
        if has_camera && !self.has_camera {
            (self.restarted, self.vouched) = (now, now);
        }
        self.has_camera = has_camera;
    }

    pub fn on_heartbeat(&mut self, now: Time, heartbeat: RelayHeartbeat) {
        if self.start.is_some_and(|start| heartbeat.answers < start.since) {
            return;
        }
        if self.is_active() && self.start.take().is_some() {
            (self.restarted, self.vouched) = (now, now);
        }
        if self.is_mute(now) {
            self.recovered = now;
        }
        self.troubled = (self.leaving || heartbeat.alone).then(|| self.troubled.unwrap_or(now));
        if heartbeat.starved {
            self.starved = now;
        }
        self.on_camera(now, !heartbeat.dry);
        self.rtt
            .push(now, (now - heartbeat.answers).clamp(TimeDelta::ZERO, params().suspect_after));
        self.working = heartbeat.queued.then_some(now).or(self.working);
        (self.heartbeat, self.heard, self.owing_since, self.is_cut) = (heartbeat, now, None, false);
        if !self.is_active()
            && let Some(Reporting { last, next }) = &mut self.reports
        {
            *next = *last
                + if heartbeat.live || heartbeat.dry {
                    params().keepalive_interval
                } else {
                    params().keepalive_retry
                };
        }
    }

    pub fn on_look(&mut self, now: Time) {
        if self.is_active() {
            self.report_by(now);
        }
    }

    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        self.receiver.on_media(now, media);
        self.stirred = now;
        self.on_fragments(now, &media.fragments);
        // Media on a standby means that it has missed being told to stop.
        let many = self.receiver.untold() >= CONFIRM_PACKETS;
        self.report_by(if many { now } else { now + params().max_feedback_delay });
    }

    /// Notes fragments that arrived, or that parity restored.
    pub fn on_fragments(&mut self, now: Time, fragments: &[Fragment<'_>]) {
        for fragment in fragments {
            let Header { take, track, frame, .. } = fragment.header;
            if fragment.ends_base() && Some((take, frame)) > self.newest {
                (self.newest, self.vouched, self.working) = (Some((take, frame)), now, None);
            }
            if track == Track::BASE {
                self.heartbeat.live |= self.start.is_none();
                self.base_bytes = self.recent_base_bytes(now) + f64::from(fragment.len);
                self.base_at = now;
                if Some((take, frame)) > self.newest {
                    self.working = Some(now);
                }
            }
            // What comes before a start is answered may have lain in the link all through an outage.
            if self.start.is_none() {
                (self.heard, self.owing_since, self.is_cut) = (now, None, false);
            }
        }
    }

    /// Sends a report if one is due. `rate` is the link's, as seen on any path.
    pub fn report(&mut self, now: Time, playout: &Playout, rate: Rate, net: &mut dyn Net) {
        if now >= self.deadline() {
            self.report_now(now, playout, rate, net);
        }
    }

    /// The same, due or not.
    pub fn report_now(&mut self, now: Time, playout: &Playout, rate: Rate, net: &mut dyn Net) {
        let active = self.is_active();
        let every = if active { params().max_report_interval } else { params().keepalive_retry };
        self.reports = Some(Reporting { last: now, next: now + every });
        self.owing_since.get_or_insert(now);
        let start = self.start.map(|Unanswered { count, .. }| Start {
            count,
            rate,
            rtt: self.rtt.get().unwrap_or_default(),
            holds: playout.holds(),
            partial: playout.partial(),
        });
        let arrivals = self.receiver.arrivals(now);
        let report = Report { arrivals, active, view: playout.view(), due: playout.due(), start };
        net.send_datagram(self.conn, Datagram::Report(report));
    }

    pub fn deadline(&self) -> Time {
        self.reports.map_or(Time::NEVER, |reports| reports.next)
    }

    pub fn prefetch(&self) {
        self.receiver.prefetch();
    }

    fn report_by(&mut self, at: Time) {
        if let Some(Reporting { last, next }) = &mut self.reports {
            *next = (*next).min(at.max(*last + params().min_report_interval));
        }
    }
}

#[cfg(test)]
mod tests;
