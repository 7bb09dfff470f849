//! Finds a jump of one track's timestamps that is too small for `skew`, in a stream that is regular.
//!
//! It shows as one odd step between two seconds of even ones, after which the tracks stand that much
//! further apart in the order of the stream than they ever have. A loss leaves them as they were, and
//! a track that drops its queue, or whose clock is put right, only returns to where it has been.

use super::clock::SECOND;
use super::piece::Kind;

/// Steps that differ by no more than this are even.
const EVEN: i64 = SECOND / 200;
/// A smaller jump leaves sound close enough to its picture, and a longer one is left to `skew`.
const MIN_JUMP: i64 = SECOND * 3 / 100;
const MAX_JUMP: i64 = SECOND;
/// How long the order of the stream is averaged.
const PROOF: i64 = SECOND;

/// Packets with even steps, and by how much sound led the pictures at each, in all.
#[derive(Default)]
struct Run {
    lengths: [i64; 2],
    packets: i64,
    leads: i64,
}

/// An odd step: its track, how much longer it was than the others, and sound's lead before it.
struct Odd {
    kind: Kind,
    excess: i64,
    lead: i64,
}

/// How the two tracks have stood to each other.
#[derive(Default)]
pub struct Nudge {
    /// Each track's newest time, and its usual step.
    lasts: [Option<i64>; 2],
    steps: [i64; 2],
    run: Run,
    /// Sound's mean lead in the last run, if all steps since have been even, and its extremes so far.
    lead: Option<i64>,
    extremes: Option<(i64, i64)>,
    odd: Option<Odd>,
}

impl Nudge {
    /// Notes a packet. Once a jump is sure, gives the track that it has left behind, and by how much.
    pub fn note(&mut self, kind: Kind, time: i64) -> Option<(Kind, i64)> {
        let own = kind as usize;
        let step = time - self.lasts[own].replace(time)?;
        let excess = step - self.steps[own];
        if excess.abs() > EVEN {
            self.odd = self.lead.take().map(|lead| Odd { kind, excess, lead });
            self.steps[own] = if self.odd.is_some() { self.steps[own] } else { step };
            self.run = Run::default();
            return None;
        }
        self.run.leads += self.lasts[Kind::Sound as usize]? - self.lasts[Kind::Picture as usize]?;
        self.run.packets += 1;
        self.run.lengths[own] += step;
        if self.run.lengths.iter().any(|&length| length < PROOF) {
            return None;
        }
        let run = std::mem::take(&mut self.run);
        let lead = run.leads / run.packets;
        let (least, most) = self.extremes.unwrap_or((lead, lead));
        let beyond = lead - lead.clamp(least, most);
        if let Some(parting) = self.odd.take().and_then(|odd| odd.parting(lead, beyond)) {
            return Some((if parting > 0 { Kind::Picture } else { Kind::Sound }, parting.abs()));
        }
        (self.lead, self.extremes) = (Some(lead), Some((least.min(lead), most.max(lead))));
        None
    }
}

impl Odd {
    /// What it has added to sound's lead, if it was a jump. That is now `lead`, and `beyond` its extremes.
    fn parting(&self, lead: i64, beyond: i64) -> Option<i64> {
        let sign = if self.kind == Kind::Sound { 1 } else { -1 };
        let (parting, len) = (sign * self.excess, self.excess.abs());
        let fits = (lead - self.lead - parting).abs() <= len / 4 && beyond.abs() >= len / 2;
        // A track that has been behind from the start may have dropped its queue.
        let was_behind = self.excess > 0 && sign * self.lead < -len / 2;
        (fits && !was_behind && (MIN_JUMP..=MAX_JUMP).contains(&len)).then_some(parting)
    }
}
