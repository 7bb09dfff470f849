//! Detects a token-bucket policer and measures its rate, much as BBR's long-term estimate does.
//!
//! A policer passes bursts at the line rate and queues nothing, so dispersion and delay both miss
//! it. Once its bucket is empty it drops the tail of burst after burst, and what it passes between
//! two such drops is exactly its rate.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::history::SentPacket;
use crate::params::params;

/// A dropped tail adds 1 to the evidence for a policer, and a delivered tail takes this off.
const DELIVERED_TAIL_WEIGHT: f64 = 0.3;
/// What it takes off while a limit holds. On a shared policer the larger flow loses the smaller part
/// of its packets, and must still measure again.
const POLICED_TAIL_WEIGHT: f64 = 0.05;
/// The evidence that random loss of a few percent does not reach.
const ENOUGH_EVIDENCE: f64 = 4.0;
/// The shortest time over which a policer's rate is measured.
const MIN_SPAN: TimeDelta = TimeDelta::ms(100);
/// The time after which the measurement of a policer's rate begins anew.
const MAX_SPAN: TimeDelta = TimeDelta::ms(600);
/// Two measured rates that differ by less than this share are of the same policer.
const SAME_RATE: f64 = 0.15;
/// Each time that the same rate is measured again, the limit holds this many times as long.
const HOLD_GROWTH: f64 = 4.0;

/// A stretch of time in which tails keep being dropped.
#[derive(Clone, Copy, Debug)]
struct Episode {
    began: Time,
    delivered_bytes: usize,
    evidence: f64,
    /// How long the limit that it measures will hold, once it has measured one.
    hold: Option<TimeDelta>,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    measured_at: Time,
    hold: TimeDelta,
}

#[derive(Debug, Default)]
pub(crate) struct PolicerDetector {
    episode: Option<Episode>,
    limit: Option<Limit>,
    /// Whether the present run of losses has been counted. An outage is a single run.
    is_run_counted: bool,
}

impl PolicerDetector {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with
    /// the cube of the time since the last drop, as CUBIC's window does (RFC 9438).
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, hold }) = self.limit else { return Rate::UNLIMITED };
        (rate * (1.0 + ((now - measured_at) / hold).powi(3))).min(Rate::UNLIMITED)
    }

    pub fn on_delivered(&mut self, packet: &SentPacket) {
        self.is_run_counted = false;
        let Some(episode) = &mut self.episode else { return };
        episode.delivered_bytes += usize::from(packet.bytes);
        if packet.is_tail {
            let is_policed = self.limit.is_some_and(|it| packet.sent - it.measured_at < it.hold);
            episode.evidence -=
                if is_policed { POLICED_TAIL_WEIGHT } else { DELIVERED_TAIL_WEIGHT };
            if episode.evidence <= 0.0 {
                self.episode = None;
            }
        }
    }

    /// Whether tails are being dropped too often for random loss, by a policer or by a full buffer.
    pub fn is_loss_lasting(&self) -> bool {
        self.episode.is_some_and(|episode| episode.evidence >= ENOUGH_EVIDENCE)
    }

    /// Notes a loss. What passes `max_rate` or more is not taken for a policer.
    pub fn on_lost(&mut self, packet: &SentPacket, max_rate: Rate) {
        if !packet.is_tail || std::mem::replace(&mut self.is_run_counted, true) {
            return;
        }
        let fresh = Episode { began: packet.sent, delivered_bytes: 0, evidence: 0.0, hold: None };
        let episode = self.episode.get_or_insert(fresh);
        episode.evidence = (episode.evidence + 1.0).min(ENOUGH_EVIDENCE);
        let span = packet.sent - episode.began;
        let rate = Rate::of(episode.delivered_bytes, span);
        if episode.evidence >= ENOUGH_EVIDENCE && span >= MIN_SPAN && rate < max_rate {
            let hold = *episode.hold.get_or_insert(match self.limit {
                Some(old) if (rate / old.rate - 1.0).abs() < SAME_RATE => {
                    (old.hold * HOLD_GROWTH).min(params().max_policer_hold)
                }
                _ => params().policer_hold,
            });
            self.limit = Some(Limit { rate, measured_at: packet.sent, hold });
        }
        if span > MAX_SPAN {
            *episode = Episode { evidence: episode.evidence, ..fresh };
        }
    }
}
