//! The congestion controller: which share of the bottleneck's capacity is ours.
//!
//! The signal is the *standing queue*: the mean queuing delay over an interval, as far as other
//! flows have a part in it. The share moves until that queue is at a
//! target, which is higher for a smaller share, as in NADA (RFC 8698) and Swift. So flows that see
//! one queue converge on one share, and the largest flow backs off fastest.

mod back_off;
mod compete;
mod feeds;
mod interval;
mod overload;
mod path;

use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;

use self::interval::{Interval, MEAN_OVER_MIN};
use self::overload::{Hindsight, Overload};
pub(crate) use self::path::Path;
use crate::history::SentPacket;
use crate::link::{Dropping, Passage};
use crate::params::params;

/// The share never falls below this.
const MIN_SHARE: f64 = 0.01;
/// The share that rises and falls equally fast.
const EVEN_SHARE: f64 = 0.2;
/// One interval changes the share by no more than this factor, either way.
const MAX_STEP: f64 = 1.4;
/// A queue of this many times its target is congestion, and not mere variation.
const CONGESTED: f64 = 1.5;
/// A sender with at least this share is nearly alone, so a queue that never varies is a longer route.
const LARGE_SHARE: f64 = 0.8;
/// The intervals over which a queue must not vary. A sender that was alone waits for them.
const REROUTE_INTERVALS: usize = 4;
/// This many bursts that lose their tail during congestion show a full buffer.
const FULL_BUFFER_TAILS: u32 = 3;
/// After this many calm intervals, a sender with the whole link is alone, and any other speeds up.
const CALM_INTERVALS: u32 = 5;
/// How much each further interval with an empty queue adds to the share's growth.
const ACCELERATION: f64 = 0.01;
/// A drain lasts for this many intervals, so that its effect is seen before it ends.
const DRAIN_INTERVALS: u32 = 2;
/// The weight of one interval in the mean share that is used.
const USED_WEIGHT: f64 = 0.2;
/// While competing, the queue may grow by this much before the congestion window closes.
const COMPETE_HEADROOM: TimeDelta = TimeDelta::ms(100);

/// A run of intervals with a queue above the target.
#[derive(Clone, Copy, Debug)]
struct Congestion {
    began: Time,
    intervals: usize,
    tail_losses: u32,
    share_before: f64,
    /// Whether the sender had found its share, and was not still joining.
    was_calm: bool,
}

#[derive(Debug)]
pub(crate) struct Controller {
    share: f64,
    /// The mean share of the capacity that our packets took, while there was no congestion.
    used_share: f64,
    /// The mean share while no queue has lasted, and the intervals since one did.
    usual_share: f64,
    settled_intervals: usize,
    /// Until when a lasting queue is more likely a download's than many viewers', since we were using
    /// most of the link.
    sole_until: Time,
    /// When other flows were last noticed on the link, unless that is long ago.
    shared_at: Option<Time>,
    interval: Option<Interval>,
    /// The standing queue in the last interval.
    queue: TimeDelta,
    /// The minimum queuing delay in each of the last few intervals, newest first.
    recent_queues: [TimeDelta; REROUTE_INTERVALS],
    congestion: Option<Congestion>,
    overload: Option<Overload>,
    hindsight: Option<Hindsight>,
    /// Until when drops or a very long queue are remembered, which all flows on a link see alike.
    strained_until: Option<Time>,
    has_made_way: bool,
    /// The queue that the last packet met.
    last_queue: TimeDelta,
    /// Whether the link is strained, and our share is small and only a few times what essential data needs.
    is_crowded: bool,
    /// The factor by which overloads have cut the share since the link was last calm.
    yielded: f64,
    /// The intervals in a row whose queue was below the target.
    calm_intervals: u32,
    has_been_calm: bool,
    is_competing: bool,
    /// Whether a loss has ever ended its growth while it was competing.
    has_backed_off: bool,
    /// The send time up to which losses belong to the last loss event.
    loss_event_end: Time,
    /// The share that competing ended with. It is kept while the buffer keeps overflowing, because a
    /// sender that began behind a download's queue takes each low point of that for an empty queue.
    floor: f64,
    /// The one-way delay of the last packet, and the greatest lately, negated.
    last_delay: TimeDelta,
    peak_delay: WindowedMin<TimeDelta>,
    /// Until when the last overflow of the buffer is remembered.
    overflow_until: Time,
    /// In slow start, the limit on the rate.
    slow_start: Option<Rate>,
    /// The intervals since the queue was last seen empty, or since the last drain.
    undrained_intervals: u32,
    /// The intervals since the queue was last seen empty, whatever the drains.
    queued_intervals: u32,
    /// The intervals for which it still holds back to drain the queue.
    drain_intervals: u32,
}

impl Controller {
    /// A controller in slow start, from `rate`.
    pub fn new(rate: Rate) -> Self {
        Self {
            share: 1.0,
            used_share: 0.0,
            usual_share: 1.0,
            settled_intervals: 0,
            sole_until: Time(i64::MIN),
            shared_at: None,
            interval: None,
            queue: TimeDelta::ZERO,
            recent_queues: Default::default(),
            congestion: None,
            overload: None,
            hindsight: None,
            strained_until: None,
            has_made_way: false,
            last_queue: TimeDelta::ZERO,
            is_crowded: false,
            yielded: 1.0,
            calm_intervals: 0,
            has_been_calm: false,
            is_competing: false,
            has_backed_off: false,
            loss_event_end: Time(i64::MIN),
            floor: 0.0,
            last_delay: TimeDelta::ZERO,
            peak_delay: WindowedMin::new(params().compete_memory),
            overflow_until: Time(i64::MIN),
            slow_start: Some(rate),
            undrained_intervals: 0,
            queued_intervals: 0,
            drain_intervals: 0,
        }
    }

    /// Our share of the capacity, up to 1.
    pub fn share(&self) -> f64 {
        self.share
    }

    /// Our rate on a link of this capacity.
    pub fn rate(&self, capacity: Rate) -> Rate {
        (capacity * self.share).min(self.slow_start.unwrap_or(Rate::UNLIMITED))
    }

    /// Whether slow start is what limits our rate.
    pub fn is_starting(&self, capacity: Rate) -> bool {
        self.slow_start.is_some_and(|limit| limit < capacity * self.share)
    }

    /// Raises our rate to at least `rate`, as far as the `capacity` allows.
    pub fn raise_to(&mut self, rate: Rate, capacity: Rate) {
        self.share = self.share.max((rate / capacity).min(1.0));
        self.slow_start = self.slow_start.map(|limit| limit.max(rate));
    }

    /// Whether no other flow has been noticed on the link.
    pub fn is_alone(&self) -> bool {
        self.share >= 1.0 && self.calm_intervals >= CALM_INTERVALS
    }

    pub fn is_competing(&self) -> bool {
        self.is_competing
    }

    /// Whether the queue is so long that only essential data should go.
    pub fn is_overloaded(&self) -> bool {
        self.overload.is_some()
    }

    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Whether the buffer has lately overflowed.
    pub fn has_overflowed(&self, now: Time) -> bool {
        now < self.overflow_until
    }

    /// On a crowded link the buffer is kept for keyframes, which all the senders have at once.
    fn target(&self) -> TimeDelta {
        let slope = params().target_delay_slope * if self.is_crowded { 0.5 } else { 1.0 };
        params().target_delay - slope * self.share.log2()
    }

    /// The queue that may stand ahead of a burst without holding it back.
    pub fn tolerated_queue(&self) -> TimeDelta {
        if self.is_competing() {
            return self.queue + COMPETE_HEADROOM;
        }
        if self.drain_intervals > 0 {
            return -params().drain_depth;
        }
        self.target() - params().target_delay
    }

    /// Takes in a packet that arrived in order. Returns whether the route has become longer.
    pub fn on_delivered(&mut self, packet: &Passage, path: &Path) -> bool {
        let is_over = |it: &mut Interval| packet.sent - it.began >= params().control_interval;
        if let Some(interval) = self.interval.take_if(is_over) {
            self.observe(&interval, path);
            if self.congestion.is_none() {
                let used = interval.served / (packet.sent - interval.began);
                self.used_share += (used - self.used_share) * USED_WEIGHT;
            }
            self.learn_usual_share(packet.sent);
            if self.is_rerouted(path) {
                *self = Self { calm_intervals: CALM_INTERVALS, ..Self::new(Rate::UNLIMITED) };
                return true;
            }
            self.plan_drain(&interval, path);
            if let Some(limit) = self.slow_start {
                self.start_slowly(limit, path);
            } else if self.is_competing() {
                self.compete(packet.sent, packet.sent - interval.began, path);
            } else {
                self.follow_delay(packet.sent, path);
            }
        }
        if path.heeds_overload {
            self.follow_overload(packet, path);
        }
        self.interval.get_or_insert_with(|| Interval::new(packet, path.base_delay)).add(packet);
        (self.last_delay, self.last_queue) = (packet.delay, packet.queue);
        false
    }

    /// Takes in a loss. It is a congestion signal if the sender is competing, or if a shared link drops.
    pub fn on_lost(&mut self, now: Time, packet: &SentPacket, path: &Path) {
        let is_lasting = path.dropping == Dropping::Surely && path.is_shared;
        if let Some(congestion) = &mut self.congestion {
            congestion.tail_losses += u32::from(packet.is_tail);
        }
        if path.heeds_overload {
            self.overload_on_lost(now, packet.sent, path);
        }
        // Random loss strikes at any delay, and a full buffer only at the greatest.
        let margin = params().jitter * 2.0 + path.wander;
        if self.peak_delay.get().is_some_and(|peak| self.last_delay > -peak - margin) {
            self.overflow_until = now + params().compete_memory;
        }
        if (self.is_competing || is_lasting) && packet.sent > self.loss_event_end {
            // The buffer stays full until the other flows have heard of their losses too.
            self.loss_event_end = now + (now - packet.sent);
            self.has_backed_off |= self.is_competing && self.overflow_until > now;
            self.floor *= params().compete_backoff;
            self.share = (self.share * params().compete_backoff).max(MIN_SHARE);
        }
    }

    /// Whether the queue is really a longer route. Other flows' packets would make it vary, unless
    /// they kept the buffer full.
    fn is_rerouted(&self, path: &Path) -> bool {
        let Some(congestion) = self.congestion else { return false };
        let min = self.recent_queues.into_iter().fold(self.recent_queues[0], Ord::min);
        let flat = params().jitter + path.wander * 0.5;
        congestion.share_before >= LARGE_SHARE
            && congestion.was_calm
            && (REROUTE_INTERVALS + 1..=2 * REROUTE_INTERVALS).contains(&congestion.intervals)
            && congestion.tail_losses < FULL_BUFFER_TAILS
            && self.recent_queues.iter().all(|&queue| queue - min < flat)
            && !self.is_competing()
    }

    /// Classifies an interval that has ended.
    fn observe(&mut self, interval: &Interval, path: &Path) {
        // The larger of two feeds notices the other only now and then, and must still see the same queue.
        let is_recent = |at: &Time| interval.began - *at < params().compete_memory;
        let remembered = self.shared_at.filter(|at| path.has_essentials() && is_recent(at));
        self.shared_at = path.is_shared.then_some(interval.began).or(remembered);
        let trust = if self.shared_at.is_some() { (1.0 - self.share) * MEAN_OVER_MIN } else { 0.0 };
        self.queue = interval.foreign_queue(trust);
        self.peak_delay.push(interval.began, -interval.max_delay);
        self.recent_queues.rotate_right(1);
        self.recent_queues[0] = interval.min_queue;
        let target = self.target();
        let threshold = if self.share >= LARGE_SHARE { target } else { target * CONGESTED };
        if self.queue > threshold {
            let congestion = self.congestion.get_or_insert(Congestion {
                began: interval.began,
                intervals: 0,
                tail_losses: 0,
                share_before: self.overload.map_or(self.share, |it| it.share_before),
                was_calm: self.has_been_calm,
            });
            congestion.intervals += 1;
        } else if interval.min_queue <= threshold {
            self.congestion = None;
        }
        self.calm_intervals =
            if self.queue > target { 0 } else { self.calm_intervals.saturating_add(1) };
        if self.calm_intervals >= CALM_INTERVALS {
            (self.has_been_calm, self.yielded) = (true, 1.0);
        }
    }

    /// Decides whether to hold back until the queue is empty, as BBR's ProbeRTT does.
    ///
    /// A sender that joined behind a queue takes it for base delay, and keeps it there. So every
    /// sender drains when it has not seen the queue empty for a while, which they all notice at
    /// once, and goes on for as long as that lowers its base delay.
    fn plan_drain(&mut self, interval: &Interval, path: &Path) {
        self.drain_intervals = self.drain_intervals.saturating_sub(1);
        self.undrained_intervals += 1;
        self.queued_intervals += 1;
        if interval.min_queue < params().jitter || self.share >= 1.0 || self.is_competing {
            (self.undrained_intervals, self.queued_intervals) = (0, 0);
        }
        let base_fell = path.base_delay < interval.base_delay - params().jitter;
        // A queue that holding back does not shorten is a longer route.
        let is_suspect =
            self.share >= LARGE_SHARE && self.congestion.is_some_and(|it| it.intervals == 2);
        if base_fell || is_suspect || self.undrained_intervals >= params().drain_every {
            (self.drain_intervals, self.undrained_intervals) = (DRAIN_INTERVALS, 0);
        }
    }

    /// Raises the limit until it reaches the capacity or builds a queue. The capacity alone would be
    /// far too much on a link that others are using.
    fn start_slowly(&mut self, limit: Rate, path: &Path) {
        if self.queue > self.target() {
            self.share =
                (limit / path.capacity / params().slow_start_gain).clamp(MIN_SHARE, self.share);
            self.slow_start = None;
        } else if !(path.has_essentials() && self.is_overloaded()) {
            let is_over = limit > path.capacity && self.calm_intervals >= CALM_INTERVALS;
            self.slow_start = (!is_over)
                .then(|| (limit * params().slow_start_gain.powf(path.pace())).min(Rate::UNLIMITED));
        }
    }

    /// Moves the share toward the one at which the queue is on target.
    fn follow_delay(&mut self, now: Time, path: &Path) {
        let may_be_route = self.congestion.is_some_and(|it| {
            it.was_calm && it.share_before >= 1.0 && it.intervals <= REROUTE_INTERVALS + 1
        });
        if may_be_route || self.begins_to_compete(now, path) {
            return;
        }
        // A queue that overflows is partly a loss-based flow's. NADA discounts it too.
        let weight = if now < self.overflow_until { params().lossy_queue_weight } else { 1.0 };
        let mut growth = params().delay_gain * (1.0 - weight * (self.queue / self.target()));
        // As in AIMD, a small flow gains more from each lull and loses less to each queue.
        let favour = (EVEN_SHARE / self.share).powf(params().small_flow_bias).clamp(0.5, 2.0);
        growth *= if growth > 0.0 { favour } else { favour.recip() };
        if self.queue < params().jitter {
            growth += ACCELERATION * f64::from(self.calm_intervals.saturating_sub(CALM_INTERVALS));
        }
        if path.has_essentials() && !self.is_crowded {
            growth = self.feeds_growth(growth, path);
        }
        if self.drain_intervals > 0 {
            growth = growth.min(0.0);
        }
        let step = (growth * path.pace()).exp().clamp(MAX_STEP.recip(), MAX_STEP);
        if now > self.overflow_until {
            self.floor = 0.0;
        }
        self.share = (self.share * step).clamp(self.floor.max(MIN_SHARE), 1.0);
    }
}
