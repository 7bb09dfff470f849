//! The reports that a viewer sends to one relay: when they are due, and whether they ask for media.

use panorelay_cc::Receiver;
use panorelay_proto::unit::Track;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{Media, RelayHeartbeat, Report, Start, TransportFeedback};

use super::params::params;
use crate::playout::Playout;

/// What the reports ask of the relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Request {
    /// Only a heartbeat.
    Idle,
    /// No media, unless the relay knows that the edge has died. The reports carry a start.
    Offered,
    /// Media. The reports carry a start until one from this time on is answered.
    Starting(Time),
    /// Media, and the relay has answered the start.
    Started,
}

pub(super) struct Reporter {
    pub request: Request,
    /// Counts the starts. The relay begins afresh at each new count.
    starts: u32,
    receiver: Receiver,
    rtt: WindowedMin<TimeDelta>,
    /// How long the last answer took.
    pub last_rtt: TimeDelta,
    last_at: Time,
    /// When a keepalive is next due.
    keepalive_at: Time,
    /// Whether the check under way is one that all of an edge's viewers make at once. If that moved their
    /// keepalives, they would be in step, and the next death could go unnoticed for a whole interval.
    is_joint_check: bool,
    /// None until the connection opens.
    next_at: Option<Time>,
    /// When the first report since the last answer left.
    unanswered_since: Option<Time>,
    /// Whether any report has, even a single keepalive.
    awaits_answer: bool,
}

impl Reporter {
    pub fn new(now: Time) -> Self {
        Self {
            request: Request::Idle,
            starts: 0,
            receiver: Receiver::default(),
            rtt: WindowedMin::new(params().window),
            last_rtt: TimeDelta::ZERO,
            last_at: now,
            keepalive_at: now,
            is_joint_check: false,
            next_at: None,
            unanswered_since: None,
            awaits_answer: false,
        }
    }

    pub fn on_opened(&mut self, now: Time) {
        self.last_at = now - params().min_report_interval;
        self.next_at = Some(now);
        self.keepalive_at = now + params().keepalive_interval;
    }

    pub fn is_open(&self) -> bool {
        self.next_at.is_some()
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.request, Request::Starting(_) | Request::Started)
    }

    /// Whether the reports carry a start.
    pub fn has_start(&self) -> bool {
        matches!(self.request, Request::Offered | Request::Starting(_))
    }

    /// The least recent RTT to its relay.
    pub fn rtt(&self) -> Option<TimeDelta> {
        self.rtt.get()
    }

    pub fn unanswered_for(&self, now: Time) -> TimeDelta {
        self.unanswered_since.map_or(TimeDelta::ZERO, |since| now - since)
    }

    /// Changes the request, and tells the relay at once.
    pub fn request(&mut self, now: Time, request: Request) {
        if request == self.request {
            return;
        }
        // The relay may have taken up an offer already, and should then carry on.
        if !self.has_start() {
            self.starts += 1;
        }
        self.request = request;
        self.report_by(now);
    }

    /// Takes a sign that the relay is alive and hears the reports.
    pub fn on_answer(&mut self) {
        (self.unanswered_since, self.awaits_answer, self.is_joint_check) = (None, false, false);
    }

    /// Takes a heartbeat. False if it answers a report from before the present start: a link may
    /// hold packets all through an outage.
    pub fn on_heartbeat(&mut self, now: Time, heartbeat: &RelayHeartbeat) -> bool {
        match self.request {
            Request::Starting(since) if heartbeat.answers < since => return false,
            Request::Starting(_) | Request::Started => self.request = Request::Started,
            Request::Idle | Request::Offered => {
                if (heartbeat.live || heartbeat.no_camera) && !heartbeat.partitioned {
                    self.next_at = Some(self.keepalive_at);
                }
            }
        }
        let rtt = (now - heartbeat.answers).clamp(TimeDelta::ZERO, params().failure_timeout * 0.5);
        self.rtt.push(now, rtt);
        self.last_rtt = rtt;
        self.on_answer();
        true
    }

    /// Schedules feedback on a packet, even from an idle relay: that has missed being told to stop.
    /// Returns by how many it has raised the count of missing packets.
    pub fn on_media(&mut self, now: Time, media: &Media<'_>) -> i64 {
        let missing = self.receiver.missing_before(media);
        self.receiver.on_media(now, media);
        let is_filling = self.receiver.untold() >= TransportFeedback::MAX_PACKETS / 3;
        // A path that loses runs of packets one way mostly does so the other way too.
        let follows_run = missing > 1;
        if follows_run {
            self.receiver.expect_lost_feedback();
        }
        self.report_by(if is_filling || follows_run {
            now
        } else {
            now + params().max_feedback_delay
        });
        missing
    }

    /// Has a report leave `at` this time as a connectivity check, if that is more than `interval`
    /// after the last.
    pub fn check(&mut self, at: Time, interval: TimeDelta) {
        if at - self.last_at > interval {
            self.report_by(at);
        }
    }

    /// Has a check leave now, because the edge asks all its viewers for one.
    pub fn check_jointly(&mut self, now: Time) {
        self.is_joint_check = true;
        self.report_by(now);
    }

    /// Repeats a check `at` this time if its `answer` is overdue, and from then on at this `interval`. One that
    /// had a reason is repeated at once.
    pub fn repeat_check(&mut self, at: Time, answer: TimeDelta, interval: TimeDelta) {
        if self.awaits_answer && self.unanswered_for(at) < params().failure_timeout {
            self.check(at, if self.unanswered_since.is_some() { interval } else { answer });
        }
    }

    /// Has a report leave no later than `at`, as far as the least interval allows.
    pub fn report_by(&mut self, at: Time) {
        if let Some(next_at) = &mut self.next_at {
            *next_at = (*next_at).min(at.max(self.last_at + params().min_report_interval));
        }
    }

    /// When the next report is due.
    pub fn deadline(&self) -> Time {
        self.next_at.unwrap_or(Time::NEVER)
    }

    /// Makes a report. `rate` is the link's, as seen on any connection.
    pub fn report(&mut self, now: Time, playout: &Playout, rate: Rate) -> Report {
        // The loss of a single keepalive says nothing about the relay.
        if self.awaits_answer || now < self.keepalive_at {
            self.unanswered_since.get_or_insert(now);
        }
        if !self.is_joint_check || self.keepalive_at <= now {
            self.keepalive_at = now + params().keepalive_interval;
        }
        self.awaits_answer = true;
        let active = self.is_asking();
        let interval = if active { params().report_interval } else { params().keepalive_retry };
        self.last_at = now;
        self.next_at = Some(now + interval);
        let start = self.has_start().then(|| Start {
            count: self.starts,
            rate,
            rtt: self.rtt.get().unwrap_or_default(),
            holds: playout.holds(),
            partial: playout.partial(),
        });
        let arrivals = self.receiver.arrivals(now);
        Report { arrivals, active, view: playout.view(), due: playout.due(), start }
    }

    /// Repeats the start that was answered, with only what the viewer now has of the base.
    pub fn amend_start(&self, playout: &Playout) -> Start {
        let mut holds = playout.holds();
        holds.retain(|id| id.track == Track::BASE);
        Start { count: self.starts, holds, partial: playout.partial(), ..Start::default() }
    }

    pub fn prefetch(&self) {
        self.receiver.prefetch();
    }
}
