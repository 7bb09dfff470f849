//! A camera's connection to one home, and how well that is doing.

use std::cmp::Reverse;
use std::sync::Arc;

use panorelay_cc::filter::TrunkFilter;
use panorelay_cc::trunk::Priority;
use panorelay_cc::{FeedbackGaps, Padding};
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::CatalogSender;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::overload::Overloaded;
use panorelay_proto::recording::Key;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Track, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{SwitchCause, TransportFeedback};

use super::audience::Audience;
use super::lapses::Lapses;
use super::params::params;
use super::probe::Prober;

/// So many losses that no queue explains are no longer taken for chance.
const STARVED_LOSSES: u32 = 3;
/// The same on an uplink that loses many packets itself. One run of those can take a whole burst to one home.
const STARVED_LOSSES_IF_LOSSY: u32 = 12;

/// How fit a home is to be the ingest, the least fit first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Silent,
    Partitioned,
    Leaving,
    Good,
}

pub(super) struct Home {
    pub conn: ConnId,
    pub endpoint: Endpoint,
    pub filter: TrunkFilter,
    pub catalog_sent: CatalogSender,
    /// The earlier take of which it was last told.
    pub backlog: Option<Key>,
    /// Whether it has said that it is cut off from the other relays.
    pub partitioned: bool,
    /// What it has said of its overload. With that of its shard, it is replaced only after a long silence.
    pub overloaded: Overloaded,
    /// The least patience that any of the homes asks for. A shorter silence counts for nothing, since no other would do better.
    pub waited_for: TimeDelta,
    /// As a second home that is cut off from the ingest, what its viewers watch. It then gets tiles too.
    pub stranded: Option<Audience>,
    /// A home that was told to leave still keeps its place until then.
    pub kept_until: Time,
    /// Until then it lets any healthy home be the ingest in its place.
    pub steps_aside_until: Time,
    /// When it was last sent any of a unit.
    pub sent_at: Time,
    pub adopted: Time,
    /// When its trunk last began afresh.
    pub started: Time,
    /// Whether it loses much of what it is sent while the other home does not, which clears the uplink.
    pub is_starved: bool,
    pub prober: Prober,
    /// When it last reported a packet that had met a long queue.
    queued_at: Time,
    /// The longest queue that its packets have lately met, and its worst recent loss in percent.
    peak_queue: WindowedMin<Reverse<TimeDelta>>,
    peak_loss: WindowedMin<Reverse<u8>>,
    /// Its trunk's highest recent rate.
    peak_rate: WindowedMin<Reverse<Rate>>,
    feedback_gaps: FeedbackGaps,
    lapses: Lapses,
    /// When it was given the first unit since its last answer.
    unanswered_since: Option<Time>,
    /// Its silence is counted from no earlier than this.
    silence_reset: Time,
    pinged_at: Time,
    leaving_since: Option<Time>,
    last_feedback_at: Time,
    /// The greatest recent lateness of its feedback.
    jitter: WindowedMin<Reverse<TimeDelta>>,
    /// The longest that an answer has been overdue in the last moments.
    pause: WindowedMin<Reverse<TimeDelta>>,
}

/// A home that has been replaced, and is still in use.
pub(super) struct Predecessor {
    pub home: Home,
    pub successor: ConnId,
    /// The newest frame when it was replaced.
    pub frame: Frame,
}

impl Home {
    pub fn new(now: Time, conn: ConnId, endpoint: Endpoint, rate: Rate) -> Self {
        Self {
            conn,
            endpoint,
            filter: TrunkFilter::new(now, rate),
            catalog_sent: CatalogSender::default(),
            backlog: None,
            partitioned: false,
            overloaded: Overloaded::default(),
            waited_for: TimeDelta::ZERO,
            stranded: None,
            kept_until: now,
            steps_aside_until: now,
            sent_at: now,
            adopted: now,
            started: now,
            is_starved: false,
            prober: Prober::default(),
            queued_at: now,
            peak_queue: WindowedMin::new(params().congestion_memory),
            peak_rate: WindowedMin::new(params().congestion_memory),
            peak_loss: WindowedMin::new(params().congestion_memory),
            feedback_gaps: FeedbackGaps::default(),
            lapses: Lapses::default(),
            unanswered_since: None,
            silence_reset: now,
            pinged_at: now,
            leaving_since: None,
            last_feedback_at: now,
            jitter: WindowedMin::new(params().jitter_window),
            pause: WindowedMin::new(params().pause_memory),
        }
    }

    pub fn offer(&mut self, now: Time, unit: &Arc<Unit>) {
        if self.filter.selection().includes(unit.header.track) {
            self.unanswered_since.get_or_insert(now);
            self.filter.offer(now, unit);
        }
    }

    /// Asks for an answer now and then. Without live units, nothing else would show that it has failed.
    pub fn ping(&mut self, now: Time, net: &mut dyn Net) {
        let trunk = &mut self.filter.trunk;
        if trunk.rtt().is_none() {
            // The trunk is asking already, to measure its path.
            self.unanswered_since.get_or_insert(now);
        } else if !trunk.is_testing() && now - self.pinged_at >= params().idle_after {
            trunk.pad(now, Padding::ping(), self.conn, net);
            self.pinged_at = now;
            self.unanswered_since.get_or_insert(now);
        }
    }

    pub fn on_feedback(&mut self, now: Time, feedback: &TransportFeedback, cache: &Cache) {
        self.jitter.push(now, Reverse(self.lateness(now)));
        self.pause.push(now, Reverse(self.overdue(now)));
        if self.overdue(now) > params().long_outage {
            self.filter.resume(now, cache);
            self.started = now;
        }
        self.unanswered_since = None;
        self.last_feedback_at = now;
        self.feedback_gaps.on_feedback(feedback);
        self.filter.on_feedback(now, feedback);
        let (queue, loss) = (self.filter.trunk.last_queue(), self.filter.trunk.recent_loss());
        self.peak_queue.push(now, Reverse(queue));
        self.peak_rate.push(now, Reverse(self.filter.trunk.rate()));
        self.peak_loss.push(now, Reverse((loss * 100.0) as u8));
        if queue > params().yield_queue {
            self.queued_at = now;
        }
        if let Some(shown) = self.prober.on_feedback(now, feedback) {
            self.filter.trunk.assume(shown..=Rate::UNLIMITED);
        }
    }

    /// Whether its trunk has found the uplink to have little room for two copies of the base, or may yet.
    pub fn is_thin(&self, take: &Take) -> bool {
        let trunk = &self.filter.trunk;
        // Where packets are often lost, the second copy is worth more of the uplink.
        let bases = params().thin_bases * if trunk.is_lossy() { 0.5 } else { 1.0 };
        trunk.is_testing() || trunk.capacity() < take.base_rate * bases
    }

    /// Whether, as the ingest, it has part of the base waiting for an uplink too thin to carry two
    /// copies at once. The second home then gets that sooner from the ingest than from the camera.
    pub fn needs_uplink(&self, now: Time, take: &Take) -> bool {
        self.is_thin(take)
            && self.filter.trunk.waiting(Priority::Essential) > 0
            && self.is_serving(now)
    }

    /// Whether much of the base has yet to be sent to it, as far as the camera knows.
    pub fn is_behind(&self, take: &Take) -> bool {
        self.filter.trunk.waiting(Priority::Essential) > take.base_rate.bytes_in(params().thin_lag)
    }

    /// Whether all is well with it so far, and the first answer to its trunk is not yet due.
    pub fn is_starting(&self, now: Time) -> bool {
        self.filter.trunk.rtt().is_none() && self.health(now) == Health::Good
    }

    /// Whether it answers or is about to, and can pass the base on.
    pub fn is_serving(&self, now: Time) -> bool {
        (self.is_answering(now) || self.filter.trunk.rtt().is_none())
            && self.health(now) >= Health::Leaving
            && !self.is_starved
    }

    /// Whether it has lately lost next to nothing.
    pub fn is_sound(&self) -> bool {
        self.filter.trunk.recent_loss() < params().sound_loss
    }

    /// Compares its losses with those of the `other` home, if that answers.
    pub fn compare_loss(&mut self, now: Time, other: Option<&Self>) {
        let loss = self.filter.trunk.recent_loss();
        // An uplink that overflows has a queue, and may spare the other home's few packets by luck.
        let is_clear = |it: &Self| self.is_starved || now - it.queued_at > params().overflow_memory;
        self.is_starved = other.filter(|it| it.is_answering(now)).is_some_and(|other| {
            let (others, starved) = (&other.filter.trunk, params().starved_loss);
            let loses_more = loss > starved && others.recent_loss() < loss * 0.5;
            let is_witness = others.unqueued_losses() == 0 && others.recent_loss() < starved * 0.5;
            let may_be_chance = others.is_lossy()
                && !self.is_starved
                && self.filter.trunk.unqueued_losses() < STARVED_LOSSES_IF_LOSSY;
            let is_plain = (loses_more && is_clear(self) && is_clear(other))
                || (self.keeps_losing() && is_witness);
            is_plain && !may_be_chance
        });
    }

    /// Whether one large packet after another is lost, though none found the buffer full. On a thin
    /// uplink only this shows it, since a single packet makes a queue there.
    fn keeps_losing(&self) -> bool {
        self.filter.trunk.unqueued_losses() >= STARVED_LOSSES
    }

    /// Whether its packets have lately met a long queue or heavy loss, and the `other` home's have not.
    pub fn is_congested_alone(&self, now: Time, other: &Self) -> bool {
        let queue = |home: &Self| home.peak_queue.get().map_or(TimeDelta::ZERO, |it| it.0);
        let loss = |home: &Self| home.peak_loss.get().map_or(0.0, |it| f64::from(it.0) / 100.0);
        let is_queued = queue(self) > queue(other).max(params().yield_queue) * 2.0;
        // A policer on the uplink drops most of one burst, and nothing once the trunk has backed off.
        let is_lossy = loss(self) > params().starved_loss * 1.5 && !self.is_sound();
        let is_witness =
            now - other.started > params().congestion_memory && other.is_answering(now);
        is_witness
            && loss(other) < params().starved_loss * 0.75
            && (is_queued || (is_lossy && queue(other) <= params().yield_queue))
    }

    /// Whether much of what it sends is lost, and little of what the `other` home does, which clears the downlink.
    pub fn is_faint_alone(&self, now: Time, other: &Self) -> bool {
        self.feedback_gaps.share() > params().faint_gaps
            && other.feedback_gaps.share() < params().faint_gaps / 3.0
            && other.is_answering(now)
    }

    /// Notes whether it is silent or late while the `other` home answers.
    pub fn watch_lapses(&mut self, now: Time, other: &Self) {
        let is_lapsing = self.is_silent(now) || self.is_overtaken(now, other);
        self.lapses.update(now, is_lapsing, other.is_answering(now));
    }

    /// Goes back to the rate that it had before a congested ingest's estimate was taken for the uplink's.
    pub fn restore_rate(&mut self) {
        if let Some(Reverse(peak)) = self.peak_rate.get() {
            self.filter.trunk.assume(peak * params().second_share..=Rate::UNLIMITED);
        }
    }

    /// Whether it is starved, and the `other` home has been given much of the base that it lacks.
    fn is_outrun(&self, other: &Self, cache: &Cache) -> bool {
        let lacks = |home: &Self| home.filter.trunk.oldest_undelivered(|it| it == Track::BASE);
        // A policer on the uplink spares the second home for a while too, and a change would gain nothing.
        let is_plain = self.is_starved
            && (self.filter.trunk.recent_loss() > params().starved_loss * 1.5
                || self.keeps_losing())
            && other.is_sound();
        let Some(own) = is_plain.then(|| lacks(self)).flatten() else { return false };
        let others = lacks(other).unwrap_or(cache.newest().unwrap_or_default() + 1);
        cache.take().frame_interval() * f64::from(others.saturating_sub(own)) > params().starved_lag
    }

    /// How many bytes it may be sent while it gives way to the ingest.
    pub fn trickle(&self, now: Time) -> usize {
        usize::from(now - self.sent_at >= params().trickle_interval)
    }

    /// Counts its silence from now, as after an outage of the uplink.
    pub fn reset_silence(&mut self, now: Time) {
        self.silence_reset = now;
    }

    pub fn told_to_leave(&mut self, now: Time) {
        self.leaving_since.get_or_insert(now);
    }

    /// Keeps a leaving ingest a little longer. It still passes the base on.
    pub fn keep_for_now(&mut self, now: Time) {
        if self.leaving_since.is_some_and(|at| now - at < params().thin_drain_notice) {
            self.kept_until = self.kept_until.max(now + params().review_interval * 2.0);
        }
    }

    fn is_leaving(&self, now: Time) -> bool {
        self.leaving_since.is_some() && now >= self.kept_until
    }

    /// For how long an answer has been overdue.
    pub fn overdue(&self, now: Time) -> TimeDelta {
        let rtt = self.filter.trunk.rtt().unwrap_or(params().initial_rtt);
        self.unanswered_since.map_or(TimeDelta::ZERO, |since| now - since - rtt)
    }

    fn silence(&self, now: Time) -> TimeDelta {
        self.overdue(now).min(now - self.silence_reset)
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.silence(now) > params().silence_timeout + self.waited_for
    }

    /// Whether its feedback is coming on time, so that its trunk's estimate is up to date.
    pub fn is_answering(&self, now: Time) -> bool {
        self.filter.trunk.rtt().is_some() && self.overdue(now) <= params().silence_timeout
    }

    /// For how long feedback on a packet in flight has been due.
    fn lateness(&self, now: Time) -> TimeDelta {
        let due = self.filter.trunk.feedback_due();
        due.map_or(TimeDelta::ZERO, |due| now - due.max(self.last_feedback_at))
    }

    /// Whether its feedback is far later than it has lately been, while the `other` home's comes on
    /// time. Both share the uplink, so that rules out a queue or an outage there. It is the
    /// reasoning of RACK (RFC 8985), across two connections.
    pub fn is_overtaken(&self, now: Time, other: &Self) -> bool {
        // A home that has lately been silent itself is no witness.
        let jitters = self.jitter.get().zip(other.jitter.get());
        let Some((Reverse(own), Reverse(others))) = jitters else { return false };
        let timeout = (own.max(others) * 2.0).max(params().overtaken_timeout);
        self.lateness(now) > timeout && self.lateness(other.last_feedback_at) > timeout * 0.5
    }

    /// Whether it has been silent for longer than the overload of either explains, while the `other` home answers.
    fn is_left_behind(&self, now: Time, other: &Self) -> bool {
        let pause = |home: &Self| home.pause.get().map_or(TimeDelta::ZERO, |it| it.0);
        let excused = pause(self).max(pause(other)) * params().pause_factor;
        other.is_answering(now)
            && !other.partitioned
            && self.silence(now) > params().silence_timeout + excused
    }

    /// The first frame that may have gone no further than this home. None if it is partitioned,
    /// since what it has acknowledged then says nothing.
    pub fn first_unforwarded(&self, newest: Frame) -> Option<Frame> {
        let oldest = self.filter.trunk.oldest_undelivered(|_| true).unwrap_or(newest);
        (!self.partitioned).then_some(oldest.saturating_sub(1))
    }

    /// Whether it should be the ingest in place of `ingest`.
    pub fn outranks(&self, now: Time, ingest: &Self, cache: &Cache) -> bool {
        let take = cache.take();
        if ingest.waited_for > TimeDelta::ZERO {
            return (self.health(now) > ingest.health(now) && !ingest.partitioned)
                || ingest.is_left_behind(now, self);
        } else if ingest.is_outrun(self, cache) && self.health(now) >= Health::Leaving {
            return true;
        } else if self.is_starved && !ingest.is_silent(now) && !ingest.partitioned {
            return false;
        }
        if ingest.is_thin(take) && ingest.filter.trunk.rtt().is_some() {
            let (own, others) = (&self.filter.trunk, &ingest.filter.trunk);
            // One handshake or burst holds up the feedback for longer than a timeout there, so only
            // later packets that have arrived by this path show that the other has failed.
            if own.lead_over(others) > Some(params().thin_lead) {
                return self.health(now) >= ingest.health(now).min(Health::Leaving)
                    && !self.is_silent(now);
            } else if ingest.is_silent(now) || others.lead_over(own) > Some(params().thin_lead) {
                return false;
            }
        }
        // An ingest that was the only relay alive is alone until this one has linked with it.
        // Nor is it to blame for losing a peer whose link flaps.
        let is_early = ingest.health(now) == Health::Partitioned
            && (now - self.adopted < params().link_timeout || self.lapses.is_flapping(now));
        let is_quicker = self.health(now) == Health::Good
            && if ingest.is_thin(take) {
                now < ingest.steps_aside_until && !self.is_behind(take)
            } else {
                now < ingest.steps_aside_until || ingest.is_overtaken(now, self)
            };
        (self.health(now) > ingest.health(now) && !is_early) || is_quicker
    }

    fn health(&self, now: Time) -> Health {
        match (self.is_silent(now), self.is_leaving(now)) {
            (true, _) => Health::Silent,
            (false, _) if self.partitioned => Health::Partitioned,
            (false, true) => Health::Leaving,
            (false, false) => Health::Good,
        }
    }

    /// Why it is being replaced or demoted, with its relay.
    pub fn failure(&self, now: Time) -> (RelayId, SwitchCause) {
        let cause = match self.health(now) {
            Health::Silent => SwitchCause::Silent,
            Health::Partitioned => SwitchCause::Partitioned,
            Health::Leaving => SwitchCause::Leaving,
            Health::Good if self.leaving_since.is_some() || now < self.steps_aside_until => {
                SwitchCause::Leaving
            }
            Health::Good => SwitchCause::Silent,
        };
        (self.endpoint.relay, cause)
    }

    /// Whether it needs no replacement.
    pub fn is_healthy(&self, now: Time) -> bool {
        self.is_reachable(now) && !self.is_leaving(now) && !self.partitioned
    }

    /// Whether it is overloaded and may well be alive, so that another which is overloaded would do no better.
    pub fn is_only_late(&self, now: Time) -> bool {
        self.overloaded.shard.is_needed()
            && self.silence(now) < self.overloaded.shard.time() * 3.0
            && !self.is_leaving(now)
    }

    /// Whether a new connection to the same relay would gain nothing.
    pub fn is_reachable(&self, now: Time) -> bool {
        self.silence(now) <= params().replace_timeout + self.overloaded.shard.time()
    }

    /// Whether it should be dropped even without a replacement.
    pub fn is_expired(&self, now: Time) -> bool {
        self.silence(now) > params().drop_timeout + self.overloaded.shard.time()
            || self.leaving_since.is_some_and(|at| now - at > params().drop_timeout)
    }

    /// Whether nothing is queued for it or unconfirmed.
    pub fn is_drained(&self) -> bool {
        self.unanswered_since.is_none() && self.filter.trunk.deadline() == Time::NEVER
    }
}
