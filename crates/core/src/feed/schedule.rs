//! Which bytes go into the next burst: the earliest deadline first, weighted by worth.

use smallvec::SmallVec;

use super::Strategy;
use super::burst::Burst;
use super::ledger::Ledger;
use super::plan::{Purpose, Want};
use crate::cache::{Cache, Step};
use crate::hop::Run;

use crate::quantity::{Rate, Span};
use crate::unit::{Frame, Track, UnitId};

/// A unit this many frames from its parent is one that long chains are made of.
const LONG_STEP: Frame = 3;
/// The base and the sound go as if they were due this much earlier than they are.
const ESSENTIAL_HEAD_START: Span = Span::ms(235);
/// So this share of their rate goes ahead of a chain.
const BASE_AHEAD_SHARE: f64 = 0.7;
/// While part of the focus waits for a chain, the rest of it gives way for this long.
const MEANWHILE_PATIENCE: Span = Span::ms(200);
/// A tile outside the focus waits this long for a keyframe rather than fetch a chain. Its chain
/// shares the link, and takes this many times as long as it would alone.
const KEYFRAME_WAIT: Span = Span::ms(285);
const ENTRY_SLOWNESS: f64 = 3.0;

/// The frames that can still reach the viewer in time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Horizon {
    pub first: Frame,
    pub newest: Frame,
    /// How long before `first` is due a burst sent now begins to arrive.
    pub slack: Span,
    pub frame_span: Span,
}

impl Horizon {
    fn slack_of(&self, frame: Frame) -> Span {
        self.slack + Span(self.frame_span.0 * i64::from(frame.saturating_sub(self.first)))
    }

    /// One bit for each frame from `from` to the newest, `first` being the lowest bit.
    fn bits_from(&self, from: Frame) -> u64 {
        let below = |frame: Frame| !u64::MAX.unbounded_shl(frame.saturating_sub(self.first));
        below(self.newest + 1) & !below(from)
    }
}

/// One track's claim on the burst.
#[derive(Clone, Copy, Debug)]
struct Claim {
    track: Track,
    /// The frames that it still needs, as in [`Horizon::bits_from`].
    frames: u64,
    indebted: bool,
    patience: Span,
    /// Lower goes first.
    rank: Span,
}

/// Builds one burst.
pub(super) struct Scheduler<'a, 'c> {
    pub cache: &'c Cache,
    pub ledger: &'a mut Ledger,
    pub horizon: Horizon,
    pub rate: Rate,
    pub strategy: Strategy,
    pub burst: &'a mut Burst<'c>,
}

impl Scheduler<'_, '_> {
    /// Fills `room` bytes, or `essential_room` if only the base and the sound need it.
    /// Returns whether more was wanted.
    pub fn fill(&mut self, wants: &[Want], room: usize, essential_room: usize) -> bool {
        let mut claims: SmallVec<[Claim; 32]> = SmallVec::new();
        let sound = self.cache.take().sound.then_some(Track::SOUND);
        for track in [Track::BASE].into_iter().chain(sound) {
            let frames = !self.ledger.window(track, self.horizon.first);
            // A keyframe may take longer than its lead on a thin link, and must then start at once.
            let sending =
                self.rate.time_for(self.cost(UnitId { track, frame: self.horizon.newest }));
            let head_start = ESSENTIAL_HEAD_START + sending * 4.0;
            claims.extend(self.claim(track, frames, -head_start));
        }
        if room > 0 {
            self.claim_tiles(wants, &mut claims);
        }
        let (mut used, mut starved) = (0, room == 0);
        while let Some(index) = (0..claims.len()).min_by_key(|&index| claims[index].rank) {
            let claim = &mut claims[index];
            let limit = if claim.track.is_essential() { room.max(essential_room) } else { room };
            if used >= limit {
                starved = true;
                claims.remove(index);
                continue;
            }
            used += self.serve(claim, limit - used);
            if !self.rank(claim) {
                claims.remove(index);
            }
        }
        starved
    }

    fn claim_tiles(&self, wants: &[Want], claims: &mut SmallVec<[Claim; 32]>) {
        let sharp_from = self.first_sharp_frame(wants);
        for want in wants {
            let track = Track::of(want.tile, want.level);
            let lacking = self.lacking(want);
            let from = |frame| lacking & self.horizon.bits_from(frame);
            match want.purpose {
                Purpose::Focus if sharp_from > self.horizon.first => {
                    // The wait for the first sharp frame does not make it any less urgent.
                    let wait = self.horizon.slack_of(sharp_from) - self.horizon.slack;
                    claims.extend(self.claim(track, from(sharp_from), want.patience - wait));
                    let meanwhile = lacking & !from(sharp_from);
                    if meanwhile != 0 && self.is_warm(track, meanwhile) {
                        claims.extend(self.claim(track, meanwhile, MEANWHILE_PATIENCE));
                    }
                }
                Purpose::Focus => claims.extend(self.claim(track, lacking, want.patience)),
                Purpose::View => {
                    let frames = from(self.entry_frame(track, lacking));
                    claims.extend(self.claim(track, frames, want.patience));
                }
                Purpose::Fallback => {
                    claims.extend(self.claim(track, self.last_long_step(track), want.patience));
                }
            }
        }
    }

    fn lacking(&self, want: &Want) -> u64 {
        let first = self.horizon.first;
        !self.ledger.covered(want.tile, want.level, first) & self.horizon.bits_from(first)
    }

    /// Whether the first of `frames` needs little but itself.
    fn is_warm(&self, track: Track, frames: u64) -> bool {
        let frame = self.horizon.first + frames.trailing_zeros();
        let mut unsent = self.unsent(UnitId { track, frame }).enumerate();
        !unsent.any(|(depth, step)| depth > 2 || step.parent.is_none() && step.id.frame + 4 < frame)
    }

    /// The earliest frame for which the whole focus can arrive in time. Chains to earlier frames
    /// would be wasted, above all where a keyframe comes between.
    fn first_sharp_frame(&self, wants: &[Want]) -> Frame {
        let Horizon { first, newest, .. } = self.horizon;
        let focus = wants.iter().filter(|want| want.purpose == Purpose::Focus);
        let focus: SmallVec<[_; 16]> =
            focus.map(|want| (Track::of(want.tile, want.level), self.lacking(want))).collect();
        let rate = (self.rate - self.cache.take().base_rate * BASE_AHEAD_SHARE).max(Rate(1));
        let bytes_for = |frame: Frame| -> usize {
            let lacking = focus.iter().filter(|(_, bits)| bits >> (frame - first) & 1 == 1);
            lacking.map(|&(track, _)| self.cost(UnitId { track, frame })).sum()
        };
        let last = newest.min(first + 63);

        let in_time =
            |&frame: &Frame| rate.time_for(bytes_for(frame)) <= self.horizon.slack_of(frame);
        if self.strategy == Strategy::Keyframe {
            return first;
        }
        (first..=last).find(in_time).unwrap_or(last)
    }

    /// Where to enter a track outside the focus: not before a chain could arrive, and at a
    /// keyframe if one is near.
    fn entry_frame(&self, track: Track, lacking: u64) -> Frame {
        let Horizon { first, newest, .. } = self.horizon;
        if lacking == 0 || self.is_warm(track, lacking) {
            return first;
        }
        let step = |frame| self.cache.steps(UnitId { track, frame }).next();
        let near = newest.min(first + (KEYFRAME_WAIT / self.horizon.frame_span) as Frame);
        let keyframe = (first..=near).find(|&f| step(f).is_some_and(|it| it.parent.is_none()));
        keyframe.unwrap_or_else(|| {
            let sending =
                self.rate.time_for(self.cost(UnitId { track, frame: first })) * ENTRY_SLOWNESS;
            newest.min(first + (sending / self.horizon.frame_span) as Frame)
        })
    }

    /// The bit of a track's newest keyframe or long step, unless that has been sent.
    fn last_long_step(&self, track: Track) -> u64 {
        let Horizon { first, newest, .. } = self.horizon;
        let unsent = !self.ledger.window(track, first);
        let is_long = |it: &Step| it.parent.is_none_or(|parent| it.id.frame - parent >= LONG_STEP);
        let step =
            self.cache.steps(UnitId { track, frame: newest.saturating_sub(1) }).find(is_long);
        step.map_or(0, |step| 1u64.unbounded_shl(step.id.frame.wrapping_sub(first))) & unsent
    }

    /// The part of a unit's chain that has not been sent, newest first.
    fn unsent(&self, id: UnitId) -> impl Iterator<Item = Step> {
        self.cache.steps(id).take_while(|step| !self.ledger.has(step.id))
    }

    fn cost(&self, id: UnitId) -> usize {
        let debts = self.ledger.debts(id.track).filter(|run| run.unit.frame <= id.frame);
        let lens = self.unsent(id).map(|step| step.size).chain(debts.map(|run| run.len));
        lens.map(|len| len as usize).sum()
    }

    fn claim(&self, track: Track, frames: u64, patience: Span) -> Option<Claim> {
        let frames = frames & self.horizon.bits_from(self.horizon.first);
        let mut claim = Claim { track, frames, indebted: false, patience, rank: Span::ZERO };
        self.rank(&mut claim).then_some(claim)
    }

    /// Ranks a claim by its most urgent need. False if it has none.
    fn rank(&self, claim: &mut Claim) -> bool {
        let next = (claim.frames != 0).then(|| self.horizon.first + claim.frames.trailing_zeros());
        let debt = self.ledger.debts(claim.track).map(|run| run.unit.frame).min();
        claim.indebted = debt.is_some_and(|debt| next.is_none_or(|next| debt <= next));
        let Some(frame) = (if claim.indebted { debt } else { next }) else { return false };
        claim.rank = self.horizon.slack_of(frame) + claim.patience;
        true
    }

    /// Sends the next run that a claim needs, and returns its length.
    fn serve(&mut self, claim: &mut Claim, room: usize) -> usize {
        let run =
            if claim.indebted { self.ledger.take_debt(claim.track) } else { self.advance(claim) };
        let Some((run, unit)) = run.and_then(|run| Some((run, self.cache.get(run.unit)?))) else {
            return 0;
        };
        let len = run.len.min(room.try_into().unwrap_or(u32::MAX));
        if len < run.len {
            self.ledger.owe(Run { offset: run.offset + len, len: run.len - len, ..run });
        }
        self.burst.push(Run { len, ..run }, unit);
        len as usize
    }

    /// Starts the oldest unit that the claim's next frame lacks. If the cache cannot complete
    /// that frame, passes over it for this burst.
    fn advance(&mut self, claim: &mut Claim) -> Option<Run<UnitId>> {
        let frame = self.horizon.first + claim.frames.trailing_zeros();
        let id = UnitId { track: claim.track, frame };
        let rooted = |oldest: &Step| match oldest.parent {
            Some(frame) => self.ledger.has(UnitId { frame, ..id }),
            None => self.may_enter_at(oldest.id),
        };
        let oldest = self.unsent(id).last().filter(rooted);
        if oldest.is_none_or(|oldest| oldest.id.frame == frame) {
            claim.frames &= claim.frames - 1;
        }
        let oldest = oldest?;
        self.ledger.mark(oldest.id);
        Some(Run { unit: oldest.id, offset: 0, len: oldest.size })
    }

    fn may_enter_at(&self, keyframe: UnitId) -> bool {
        self.strategy != Strategy::Keyframe
            || keyframe.track.is_essential()
            || keyframe.frame >= self.horizon.first
    }
}
