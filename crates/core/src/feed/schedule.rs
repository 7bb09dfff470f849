//! Which bytes go into the next burst: the earliest deadline first, weighted by worth.

use std::sync::Arc;

use smallvec::SmallVec;

use super::Strategy;
use super::burst::Burst;
use super::entry::{Entries, Way};
use super::horizon::Horizon;
use super::ledger::Ledger;
use super::plan::{Purpose, Want};
use crate::cache::{Cache, Step};
use crate::hop::Run;
use crate::quantity::{Rate, Span};
use crate::unit::{Frame, Track, Unit, UnitId};

/// The base and the sound go as if they were due this much earlier than they are.
const ESSENTIAL_HEAD_START: Span = Span::ms(235);
/// While part of the focus waits for a chain, the rest of it gives way for this long.
const MEANWHILE_PATIENCE: Span = Span::ms(75);
/// A tile's frames from before it is needed give way for this much longer, and those from after.
const BEFORE_PATIENCE: Span = Span::ms(360);
const AFTER_PATIENCE: Span = Span::ms(300);
/// So does the chain into a tile's own level, while another level stands in for it.
const CHANGE_PATIENCE: Span = Span::ms(270);
/// A fallback is not renewed when its next keyframe is less than this far beyond the newest frame.
const FALLBACK_WAIT: Span = Span::ms(310);
/// Before a unit of the base that takes the link this long, late frames still go if they take under
/// the second. One lost packet would make its wait a freeze.
const LONG_UNIT: Span = Span::ms(150);
const SHORT_UNIT: Span = Span::ms(25);

type Claims = SmallVec<[Claim; 32]>;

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

impl<'c> Scheduler<'_, 'c> {
    /// Fills `room` bytes, or `essential_room` if only the base and the sound need it.
    /// Returns whether more was wanted.
    pub fn fill(&mut self, wants: &[Want], room: usize, essential_room: usize) -> bool {
        let mut claims = Claims::new();
        let sound = self.cache.take().sound.then_some(Track::SOUND);
        for track in [Track::BASE].into_iter().chain(sound) {
            let frames = !self.ledger.window(track, self.horizon.first);
            // A keyframe may take longer than its lead on a thin link, and must then start at once.
            let cost = self.entries().cost(UnitId { track, frame: self.horizon.newest });
            let sending = self.rate.time_for(cost);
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
                let is_essential = claim.track.is_essential();
                claims.retain(|it| it.track.is_essential() && !is_essential);
                continue;
            }
            used += self.serve(claim, limit - used);
            if !self.rank(claim) {
                claims.remove(index);
            }
        }
        starved
    }

    fn entries(&self) -> Entries<'_> {
        Entries { cache: self.cache, ledger: self.ledger, horizon: &self.horizon, rate: self.rate }
    }

    fn claim_tiles(&self, wants: &[Want], claims: &mut Claims) {
        let entries = self.entries();
        let (focus, rest) =
            wants.split_at(wants.partition_point(|it| it.purpose == Purpose::Focus));
        let ways: SmallVec<[Way; 16]> = focus.iter().map(|want| entries.way(want)).collect();
        let sharp_from = match self.strategy {
            Strategy::Keyframe => self.horizon.first,
            Strategy::Chain | Strategy::Sphere => entries.first_sharp_frame(&ways),
        };
        for (want, &way) in focus.iter().zip(&ways) {
            let way = self.claim_extras(want, way, claims);
            let entry = sharp_from.max(way.needed).min(self.horizon.newest);
            // The wait for the first sharp frame does not make it any less urgent.
            let wait = self.horizon.slack_of(sharp_from) - self.horizon.slack;
            self.claim_from(way, entry, [want.patience - wait, MEANWHILE_PATIENCE], claims);
        }
        for want in rest {
            if want.purpose == Purpose::Fallback {
                self.claim_fallback(want, claims);
            } else {
                self.claim_view(want, self.claim_extras(want, entries.way(want), claims), claims);
            }
        }
    }

    /// Claims what may wait: the frames after a tile is needed, and the chain into its own level
    /// while another stands in. Returns what is left of the way.
    fn claim_extras(&self, want: &Want, way: Way, claims: &mut Claims) -> Way {
        let own = Track::of(want.tile, want.level);
        if way.track != own {
            let step = self.entries().last_long_step(own);
            claims.extend(self.claim(own, step, want.patience + CHANGE_PATIENCE));
        }
        if way.frames == 0 || want.needed[1] > self.horizon.slack_of(self.horizon.newest) {
            return way;
        }
        let after = way.frames & self.horizon.bits_from(self.horizon.frame_at(want.needed[1]) + 1);
        if after != 0 {
            claims.extend(self.claim(way.track, after, want.patience + AFTER_PATIENCE));
        }
        Way { frames: way.frames & !after, ..way }
    }

    /// Claims a way's frames from `entry` on, and with the second patience any cheap ones before.
    fn claim_from(&self, way: Way, entry: Frame, patience: [Span; 2], claims: &mut Claims) {
        let before = way.frames & !self.horizon.bits_from(entry);
        claims.extend(self.claim(way.track, way.frames & !before, patience[0]));
        if before != 0 && self.entries().is_warm(way.track, before) {
            claims.extend(self.claim(way.track, before, patience[1]));
        }
    }

    fn claim_view(&self, want: &Want, way: Way, claims: &mut Claims) {
        let Some(entry) = self.entries().entry_frame(way) else { return };
        self.claim_from(way, entry, [want.patience, want.patience + BEFORE_PATIENCE], claims);
        if entry > self.horizon.newest {
            // The frame that is needed has yet to be captured, but most of its chain is here.
            let wait = self.horizon.slack_of(entry) - self.horizon.slack_of(self.horizon.newest);
            let step = self.entries().last_long_step(way.track);
            claims.extend(self.claim(way.track, step, want.patience + wait));
        }
    }

    fn claim_fallback(&self, want: &Want, claims: &mut Claims) {
        let track = Track::of(want.tile, want.level);
        let [_, keyframe] = self.cache.keyframes(track);
        let Horizon { newest, .. } = self.horizon;
        if !(newest..newest + self.horizon.frames_in(FALLBACK_WAIT)).contains(&keyframe) {
            claims.extend(self.claim(track, self.entries().last_long_step(track), want.patience));
        }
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
        if let Some(unit) = self.stepping_stone(claim) {
            // Whole, whatever the room: it is too late for the rest of it to be owed.
            let run = Run { unit: unit.header.id(), offset: 0, len: unit.header.size };
            self.ledger.mark(run.unit);
            self.burst.push(run, unit);
            return run.len as usize;
        }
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

    /// A small frame of the base that is too late for its time, but comes just before a unit so
    /// large that the viewer would otherwise have nothing to show meanwhile.
    fn stepping_stone(&self, claim: &Claim) -> Option<&'c Arc<Unit>> {
        let Horizon { wanted, first, .. } = self.horizon;
        if claim.track != Track::BASE || claim.indebted || wanted >= first {
            return None;
        }
        let oldest =
            |frame| self.ledger.unsent(UnitId { track: Track::BASE, frame }, self.cache).last();
        let next = oldest(first + claim.frames.trailing_zeros())?;
        let stone = oldest(next.id.frame.checked_sub(1)?)?;
        let time = |step: Step| self.rate.time_for(step.size as usize);
        let is_decodable = self.ledger.has(UnitId { frame: stone.parent?, ..stone.id });
        let is_worthwhile = time(next) > LONG_UNIT && time(stone) < SHORT_UNIT;
        self.cache
            .get(stone.id)
            .filter(|_| is_decodable && is_worthwhile && stone.id.frame >= wanted)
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
        let oldest = self.ledger.unsent(id, self.cache).last().filter(rooted);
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
