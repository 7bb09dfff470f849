//! What a viewer knows of its own link, whichever relays are sending, and the timeouts that follow.

use std::cmp::Reverse;

use panorelay_cc::Meter;
use panorelay_proto::machine::StreamState;
use panorelay_proto::overload::Overload;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{Media, RelayHeartbeat};

use super::params::params;
use crate::playout::Playout;

/// A longer run of lost packets is an outage, or a fall of the link.
const LONGEST_LOSS: i64 = 3;
/// A link counts as having delivered so many packets at first, so that one early loss is not a trend.
const PRIOR_PACKETS: f64 = 30.0;

/// What every candidate is judged by at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timeouts {
    /// For how long a relay that is sending may be silent.
    pub silence: TimeDelta,
    /// How long a report may go unanswered.
    pub answer: TimeDelta,
    /// For how much longer a standby's checks are repeated before it is given up.
    pub repeats: TimeDelta,
    /// How long a relay may take from the dial to its welcome.
    pub handshake: TimeDelta,
    /// How long the base may stall.
    pub stall: TimeDelta,
    /// How much longer it may stall while parts of it still come.
    pub patience: TimeDelta,
    /// When a frame of the base last became decodable, if one has.
    pub decoded_at: Option<Time>,
    /// The newest such frame.
    pub decoded: Option<(TakeId, Frame)>,
    /// No relay is to blame for a stall before this time.
    pub blameless_until: Time,
    /// Whether one relay keeps the link busy, so that any part of the base counts as progress.
    pub is_busy: bool,
    /// What is added to every timeout, because the relays are overloaded.
    pub overload: TimeDelta,
    /// The part of that which is added to `silence` and `answer`. It follows the pauses that relays have just made.
    pub lateness: TimeDelta,
    /// Whether the link is known to have no room for the base from two relays.
    pub is_thin: bool,
}

pub(super) struct Link {
    pub meter: Meter,
    /// When media last came, from any relay.
    pub last_media_at: Time,
    /// When media or a heartbeat last came.
    last_heard_at: Time,
    /// Answers to reports from before this time have lain in the link all through an outage.
    stale_before: Time,
    /// Whether any relay has lately said that it is overloaded.
    pub overload: Overload,
    /// Whether any connection goes over TCP.
    pub has_tcp: bool,
    /// Whether the viewer plays a recording, which loses nothing by waiting.
    pub can_wait: bool,
    rtt: WindowedMin<TimeDelta>,
    /// The longest recent gap between two packets from the edge.
    gap: WindowedMin<Reverse<TimeDelta>>,
    /// The longest of the last moments, from any relay that was sending, and even if that was taken for dead.
    pause: WindowedMin<Reverse<TimeDelta>>,
    /// When a relay other than the edge last said that it lacks the next frame too.
    upstream_late_at: Time,
    /// Until when others are taken to use most of the link.
    crowded_until: Time,
    /// A rate that holds until then, whatever the meter says.
    vouched: (Rate, Time),
    /// The recent packets that were lost, and all of them, fading with each that comes.
    lost: f64,
    packets: f64,
    is_browser: bool,
}

impl Link {
    pub fn new(now: Time, is_browser: bool) -> Self {
        Self {
            meter: Meter::default(),
            last_media_at: now,
            last_heard_at: now,
            stale_before: Time(i64::MIN),
            overload: Overload::default(),
            has_tcp: false,
            can_wait: false,
            rtt: WindowedMin::new(params().window),
            gap: WindowedMin::new(params().window),
            pause: WindowedMin::new(params().pause_memory),
            upstream_late_at: now,
            crowded_until: Time(i64::MIN),
            vouched: (Rate::ZERO, Time(i64::MIN)),
            lost: 0.0,
            packets: PRIOR_PACKETS,
            is_browser,
        }
    }

    pub fn rtt(&self) -> TimeDelta {
        self.rtt.get().unwrap_or(params().initial_rtt)
    }

    /// The rate that this viewer can count on; 0 if unknown. The meter sees only the whole link's,
    /// and on a crowded link's short bursts it may see nothing. Silence does not make a crowd go away.
    pub fn rate(&self, take: Option<&Take>) -> Rate {
        let crowded = take.filter(|_| self.last_media_at < self.crowded_until);
        let (vouched, until) = self.vouched;
        let measured = if self.last_media_at < until { vouched } else { self.meter.rate() };
        match (crowded.map(|take| take.base_rate * params().crowded_rate), measured) {
            (None, measured) => measured,
            (Some(share), Rate::ZERO) => share,
            (Some(share), measured) => share.min(measured),
        }
    }

    /// Sets the meter aside until another relay has started, since the edge's losses have misled it.
    /// The edge has taken them for a crowd's.
    pub fn vouch(&mut self, now: Time, rate: Rate) {
        self.crowded_until = Time(i64::MIN);
        self.vouched = (rate, now + params().failure_timeout);
    }

    /// Notes that no relay is to blame if the base has stalled until now.
    pub fn excuse(&mut self, now: Time) {
        self.upstream_late_at = now;
    }

    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        self.meter.on_media(now, media);
        self.last_media_at = now;
        self.on_packet(now);
    }

    fn on_packet(&mut self, now: Time) {
        let overdue = now - params().failure_timeout;
        if std::mem::replace(&mut self.last_heard_at, now) < overdue {
            self.stale_before = overdue;
        }
    }

    /// Counts a packet that has come, and those that it shows to be `missing`.
    pub fn count_loss(&mut self, missing: i64) {
        let (lost, kept) = (missing.min(LONGEST_LOSS) as f64, 1.0 - params().loss_packets.recip());
        self.lost = (self.lost * kept + lost).max(0.0);
        self.packets = self.packets * kept + lost + 1.0;
    }

    /// The share of recent packets that was lost.
    pub fn loss(&self) -> f64 {
        self.lost / self.packets
    }

    /// Takes the link for crowded if it has lost much before the first picture.
    pub fn review(&mut self, now: Time, playout: &Playout) {
        if self.loss() > params().crowded_loss && playout.due().is_some_and(|due| !due.has_shown) {
            self.crowded_until = self.crowded_until.max(now + params().crowded_hold);
        }
    }

    /// Notes the time between two packets from an edge that is sending.
    pub fn on_gap(&mut self, now: Time, gap: TimeDelta) {
        // Shorter gaps would not move the timeout, and are nearly all of them.
        if gap > params().max_feedback_delay || self.gap.get().is_none() {
            self.gap.push(now, Reverse(gap));
        }
    }

    /// Notes the time between two answers of any relay that is sending.
    pub fn on_pause(&mut self, now: Time, pause: TimeDelta) {
        if pause > params().max_feedback_delay {
            self.pause.push(now, Reverse(pause));
        }
    }

    /// Takes in a heartbeat. False if an outage has held it up: it then says nothing of the RTT, nor of
    /// its relay, which may have died since.
    pub fn on_heartbeat(
        &mut self,
        now: Time,
        heartbeat: &RelayHeartbeat,
        is_from_edge: bool,
    ) -> bool {
        self.on_packet(now);
        self.overload.note(now, heartbeat.patience);
        // An overloaded relay's answers are all late, and none would ever count.
        if !heartbeat.patience.is_needed() && heartbeat.answers < self.stale_before {
            return false;
        }
        if !heartbeat.patience.is_needed() {
            self.rtt.push(now, now - heartbeat.answers);
        }
        if heartbeat.crowded {
            self.crowded_until = now + params().window;
        }
        if heartbeat.upstream_late && !heartbeat.partitioned && !is_from_edge {
            self.upstream_late_at = now;
        }
        true
    }

    /// A busy link is `no_excuse` for a stall if more than one relay may be sending, or the edge seems to lose packets.
    pub fn timeouts(&self, now: Time, playout: &Playout, no_excuse: bool) -> Timeouts {
        let params = params();
        let gap = self.gap.get().map_or(params.max_silence, |gap| gap.0);
        let handshake = self.rtt() * params.handshake_rtts + params.stall_timeout;
        let take = playout.take();
        let is_busy =
            take.is_some_and(|it| self.meter.flow(now) >= it.base_rate * params.busy_rate);
        // On a far link a false alarm costs less than waiting for a repair would.
        let repair = StreamState::repair_time(self.rtt()).min(params.max_silence);
        let repair = if self.has_tcp { repair } else { TimeDelta::ZERO };
        let silence = (gap + params.silence_margin).clamp(params.min_silence, params.max_silence);
        // Where the delay is that long, one lost packet is a silence, and a second relay's burst overflows the link.
        // A crowd needs its delay for the failover itself.
        let excess =
            (playout.delay().unwrap_or_default() - params.patient_delay).max(TimeDelta::ZERO);
        let is_crowded = self.last_media_at < self.crowded_until;
        let silence = silence
            + if is_crowded { TimeDelta::ZERO } else { excess.min(params.max_patient_silence) };
        let is_thin = take.is_some_and(|it| {
            (Rate(1)..it.base_rate * params.thin_rate).contains(&self.rate(take))
        });
        // A link that is too thin for a live call takes longer over two packets than such a call would wait.
        let replay_silence = match (self.can_wait, is_thin) {
            (false, _) => TimeDelta::ZERO,
            (true, false) => params.stall_timeout,
            (true, true) => params.failure_timeout,
        };
        let silence = silence.max(params.min_silence + repair).max(replay_silence);
        let overload = self.overload.patience(now);
        let pause = self.pause.get().map_or(TimeDelta::ZERO, |pause| pause.0);
        let longest = pause * params.pause_factor + params.silence_margin;
        Timeouts {
            silence,
            answer: self.rtt() + params.answer_margin,
            // TCP holds up all that follow a lost one.
            repeats: params.check_time
                + if self.has_tcp { params.stall_timeout } else { TimeDelta::ZERO },
            handshake: if self.is_browser {
                handshake * 2.0 + params.failure_timeout
            } else {
                handshake
            },
            stall: params.stall_timeout + take.map_or(TimeDelta::ZERO, Take::frame_interval),
            patience: excess * 0.5,
            decoded_at: playout.last_base_at(),
            decoded: playout.decoded(),
            blameless_until: self.upstream_late_at,
            is_busy: is_busy && !no_excuse,
            overload,
            lateness: (longest - silence).max(TimeDelta::ZERO).min(overload),
            is_thin,
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::unit::Track;
    use panorelay_proto::wire::Fragment;

    use super::*;
    use crate::playout::Settings;

    #[test]
    fn word_of_a_crowd_holds_on_a_link_that_was_never_measured_and_while_the_camera_is_away() {
        let (mut link, take) = (Link::new(Time(0), false), sample::take());
        assert_eq!(link.rate(Some(&take)), Rate::ZERO);
        let word = RelayHeartbeat { crowded: true, ..RelayHeartbeat::default() };
        link.on_heartbeat(Time(0), &word, true);
        let later = Time(1) + params().window;
        link.on_heartbeat(later, &RelayHeartbeat::default(), true);
        assert_eq!(link.rate(Some(&take)), take.base_rate * params().crowded_rate);
        link.on_media(later, &Media::empty(0));
        assert_eq!(link.rate(Some(&take)), Rate::ZERO);
    }

    #[test]
    fn heartbeats_that_an_outage_has_held_are_ignored_but_not_those_behind_a_long_queue() {
        let mut link = Link::new(Time(0), false);
        let mut counts = |sent_ms: i64, came_ms: i64| {
            let answers = Time(sent_ms * 1000);
            let heartbeat = RelayHeartbeat { answers, ..RelayHeartbeat::default() };
            link.on_heartbeat(Time(came_ms * 1000), &heartbeat, false)
        };
        assert!(counts(0, 60) && counts(30, 700) && counts(60, 1400));
        assert!(!counts(1300, 20_000) && !counts(1330, 20_010));
        assert!(counts(19_980, 20_040));
        assert_eq!(link.rtt(), TimeDelta::ms(60));
    }

    #[test]
    fn a_newcomer_takes_its_link_for_crowded_after_many_losses_and_not_after_one_outage() {
        let is_crowded = |missing: &[i64]| {
            let mut playout = Playout::new(Settings::default());
            playout.begin(sample::take());
            let unit = sample::unit(Track::BASE, 0);
            playout.on_fragment(Time(0), &Fragment::of(&unit, 0, 1)).unwrap();
            let mut link = Link::new(Time(0), false);
            missing.iter().for_each(|&missing| link.count_loss(missing));
            link.review(Time(0), &playout);
            link.rate(playout.take()) > Rate::ZERO
        };
        assert!(is_crowded(&[0, 1, 2, 0, 1, 1]));
        assert!(!is_crowded(&[0, 0, 500, 0, 0, 0]));
        assert!(!is_crowded(&[1, -1, 1, -1, 1, -1, 1, -1, 1, -1]), "they were only overtaken");
    }
}
