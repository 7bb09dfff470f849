//! Tells the bottleneck's drops from random loss, and measures what it passes meanwhile.
//!
//! A full buffer and an empty token bucket both drop the end of a burst. Random loss, in runs or not,
//! strikes its beginning just as often. So the losses of bursts' *tails* are weighed against those of
//! *heads* that met no queue, in a CUSUM test.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::history::SentPacket;
use crate::params::params;

/// The ratio of random loss begins as if so many heads had arrived, and is a mean over at most the second.
const FIRST_HEADS: f64 = 20.0;
const MOST_HEADS: f64 = 400.0;
/// No higher ratio is believed: it is more likely a full buffer that was taken for the path's length.
const MAX_RANDOM_LOSS: f64 = 0.15;
/// Tails are taken for dropped if more are lost than this multiple of the random loss, and this share beside.
const SPREAD: f64 = 2.5;
const STRAY_LOSS: f64 = 0.1;
/// What passes is measured over at least a control interval, and at most this.
const MAX_SPAN: TimeDelta = TimeDelta::ms(600);

/// How much the latest losses say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dropping {
    Unlikely,
    /// That is enough where a queue gives a reason for drops.
    Likely,
    Surely,
}

pub(crate) struct LostTail {
    /// If it was surely dropped: the rate that has passed since earlier drops.
    pub passed: Option<Rate>,
    /// Whether about as much was lost meanwhile.
    pub is_flood: bool,
}

#[derive(Debug, Default)]
pub(crate) struct DropDetector {
    /// The lost tails that random loss does not explain.
    evidence: f64,
    /// The same of all packets, for a path whose random loss is not known yet.
    early_evidence: f64,
    random_loss: f64,
    heads: f64,
    last_sent: Time,
    /// Whether the present run of losses has taken a head, and a tail. An outage counts only once.
    has_lost_head: bool,
    has_lost_tail: bool,
    /// Since when tails are being lost, and what has been delivered and lost since.
    began: Time,
    delivered_bytes: usize,
    lost_bytes: usize,
}

impl DropDetector {
    pub fn state(&self) -> Dropping {
        match self.evidence {
            it if it >= params().sure_drops => Dropping::Surely,
            it if it >= params().likely_drops => Dropping::Likely,
            it if it > 0.5 && self.is_new() => Dropping::Likely,
            _ => Dropping::Unlikely,
        }
    }

    /// Whether packets keep being dropped. A new sender may be behind a buffer that is always full, which
    /// drops heads as it does tails.
    pub fn is_flooded(&self) -> bool {
        self.state() == Dropping::Surely
            || (self.is_new() && self.early_evidence >= params().sure_drops)
    }

    fn weigh_early(&mut self, evidence: f64) {
        if self.is_new() {
            let bound = params().sure_drops;
            self.early_evidence = (self.early_evidence + evidence).max(-bound).min(2.0 * bound);
        }
    }

    /// Whether too few packets have met no queue to tell what the path loses at random.
    fn is_new(&self) -> bool {
        self.heads < params().known_after_bursts
    }

    /// The evidence that limits the rate. Heavy random loss adds up to some by chance.
    fn proof(&self) -> f64 {
        let doubt = if self.is_new() { 0.0 } else { self.random_loss / MAX_RANDOM_LOSS };
        params().sure_drops * (1.0 + SPREAD * doubt.min(1.0))
    }

    /// The share of packets that the path loses without any queue.
    pub fn random_loss(&self) -> f64 {
        self.random_loss
    }

    /// Takes in an arrival. It `is_unqueued` if neither it nor the one before met a queue.
    pub fn on_delivered(&mut self, packet: &SentPacket, is_unqueued: impl FnOnce() -> bool) {
        let is_head = self.begins_burst(packet);
        let has_lost_head = std::mem::take(&mut self.has_lost_head);
        if (is_head || has_lost_head) && is_unqueued() {
            let (lost, sent) =
                (f64::from(has_lost_head), f64::from(has_lost_head) + f64::from(is_head));
            self.heads = (self.heads.max(FIRST_HEADS) + sent).min(MOST_HEADS);
            self.random_loss += (lost - self.random_loss * sent) / self.heads;
        }
        self.has_lost_tail = false;
        self.weigh_early(-STRAY_LOSS);
        self.delivered_bytes += usize::from(packet.bytes);
        if packet.is_tail {
            let expected = self.random_loss.min(MAX_RANDOM_LOSS) * SPREAD;
            self.evidence = (self.evidence - STRAY_LOSS - expected).max(0.0);
        }
    }

    /// Takes in a loss. Returns something if it is the first tail of a run of losses.
    pub fn on_lost(&mut self, packet: &SentPacket) -> Option<LostTail> {
        self.lost_bytes += usize::from(packet.bytes);
        self.weigh_early(1.0);
        self.has_lost_head |= self.begins_burst(packet);
        if !packet.is_tail || std::mem::replace(&mut self.has_lost_tail, true) {
            return None;
        }
        let span = packet.sent - self.began;
        let passed =
            (span >= params().control_interval).then(|| Rate::of(self.delivered_bytes, span));
        let is_flood = 3 * self.lost_bytes > 2 * self.delivered_bytes;
        if self.evidence == 0.0 || span > MAX_SPAN {
            (self.began, self.delivered_bytes, self.lost_bytes) = (packet.sent, 0, 0);
        }
        self.evidence = self.evidence.min(self.proof()) + 1.0;
        Some(LostTail { passed: passed.filter(|_| self.evidence >= self.proof()), is_flood })
    }

    fn begins_burst(&mut self, packet: &SentPacket) -> bool {
        std::mem::replace(&mut self.last_sent, packet.sent) != packet.sent
    }
}
