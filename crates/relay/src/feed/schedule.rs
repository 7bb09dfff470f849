//! Which bytes go into the next burst: the earliest deadline first, weighted by worth.

use std::sync::Arc;

use panorelay_cc::Run;
use panorelay_proto::cache::{Cache, Step};
use panorelay_proto::quantity::{Rate, TimeDelta};
use panorelay_proto::unit::{Frame, Track, Unit, UnitId};
use smallvec::SmallVec;

use super::Strategy;
use super::burst::Burst;
use super::entry::{Entries, EntryPoint};
use super::history::SendHistory;
use super::plan::{Purpose, TileRequest};
use super::window::PlayoutWindow;

/// The base and the sound go as if they were due this much earlier than they are.
const ESSENTIAL_HEAD_START: TimeDelta = TimeDelta::ms(235);
/// While part of the focus waits for a chain, the rest of it gives way for this long.
const MEANWHILE_DEADLINE_OFFSET: TimeDelta = TimeDelta::ms(75);
/// A tile's frames from before it is needed give way for this much longer, and those from after.
const BEFORE_DEADLINE_OFFSET: TimeDelta = TimeDelta::ms(360);
const AFTER_DEADLINE_OFFSET: TimeDelta = TimeDelta::ms(300);
/// So does the chain into a tile's own level, while another level stands in for it.
const CHANGE_DEADLINE_OFFSET: TimeDelta = TimeDelta::ms(270);
/// A fallback is not renewed when its next keyframe is less than this far beyond the newest frame.
const FALLBACK_WAIT: TimeDelta = TimeDelta::ms(310);
/// Before a unit of the base that takes the link this long, late frames still go if they take under
/// the second. One lost packet would make its wait a freeze.
const LONG_UNIT: TimeDelta = TimeDelta::ms(150);
const SHORT_UNIT: TimeDelta = TimeDelta::ms(25);

type SendCandidates = SmallVec<[SendCandidate; 32]>;

/// One track's claim on the burst.
#[derive(Clone, Copy, Debug)]
struct SendCandidate {
    track: Track,
    /// The frames that it still needs, as in [`PlayoutWindow::bits_from`].
    frames: u64,
    indebted: bool,
    deadline_offset: TimeDelta,
    /// Lower goes first.
    rank: TimeDelta,
}

/// Builds one burst.
pub(super) struct Scheduler<'a, 'c> {
    pub cache: &'c Cache,
    pub history: &'a mut SendHistory,
    pub window: PlayoutWindow,
    pub rate: Rate,
    pub strategy: Strategy,
    pub burst: &'a mut Burst<'c>,
}

impl<'c> Scheduler<'_, 'c> {
    /// Fills `room` bytes, or `essential_room` if only the base and the sound need it.
    /// Returns whether more was wanted.
    pub fn fill(&mut self, wants: &[TileRequest], room: usize, essential_room: usize) -> bool {
        let mut claims = SendCandidates::new();
        let sound = self.cache.take().sound.then_some(Track::SOUND);
        for track in [Track::BASE].into_iter().chain(sound) {
            let frames = !self.history.window(track, self.window.first);
            // A keyframe may take longer than its lead on a thin link, and must then start at once.
            let cost = self.entries().cost(UnitId { track, frame: self.window.newest });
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
        Entries { cache: self.cache, history: self.history, window: &self.window, rate: self.rate }
    }

    fn claim_tiles(&self, wants: &[TileRequest], claims: &mut SendCandidates) {
        let entries = self.entries();
        let (focus, rest) =
            wants.split_at(wants.partition_point(|it| it.purpose == Purpose::Focus));
        let ways: SmallVec<[EntryPoint; 16]> = focus.iter().map(|want| entries.way(want)).collect();
        let sharp_from = match self.strategy {
            Strategy::Keyframe => self.window.first,
            Strategy::Chain | Strategy::Sphere => entries.first_sharp_frame(&ways),
        };
        for (want, &way) in focus.iter().zip(&ways) {
            let way = self.claim_extras(want, way, claims);
            let entry = sharp_from.max(way.needed).min(self.window.newest);
            // The wait for the first sharp frame does not make it any less urgent.
            let wait = self.window.slack_of(sharp_from) - self.window.slack;
            self.claim_from(
                way,
                entry,
                [want.deadline_offset - wait, MEANWHILE_DEADLINE_OFFSET],
                claims,
            );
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
    fn claim_extras(
        &self,
        want: &TileRequest,
        way: EntryPoint,
        claims: &mut SendCandidates,
    ) -> EntryPoint {
        let own = Track::of(want.tile, want.level);
        if way.track != own {
            let step = self.entries().last_long_step(own);
            claims.extend(self.claim(own, step, want.deadline_offset + CHANGE_DEADLINE_OFFSET));
        }
        if way.frames == 0 || want.needed[1] > self.window.slack_of(self.window.newest) {
            return way;
        }
        let after = way.frames & self.window.bits_from(self.window.frame_at(want.needed[1]) + 1);
        if after != 0 {
            claims.extend(self.claim(
                way.track,
                after,
                want.deadline_offset + AFTER_DEADLINE_OFFSET,
            ));
        }
        EntryPoint { frames: way.frames & !after, ..way }
    }

    /// Claims a way's frames from `entry` on, and with the second deadline offset any cheap ones before.
    fn claim_from(
        &self,
        way: EntryPoint,
        entry: Frame,
        deadline_offset: [TimeDelta; 2],
        claims: &mut SendCandidates,
    ) {
        let before = way.frames & !self.window.bits_from(entry);
        claims.extend(self.claim(way.track, way.frames & !before, deadline_offset[0]));
        if before != 0 && self.entries().is_warm(way.track, before) {
            claims.extend(self.claim(way.track, before, deadline_offset[1]));
        }
    }

    fn claim_view(&self, want: &TileRequest, way: EntryPoint, claims: &mut SendCandidates) {
        let Some(entry) = self.entries().entry_frame(way) else { return };
        self.claim_from(
            way,
            entry,
            [want.deadline_offset, want.deadline_offset + BEFORE_DEADLINE_OFFSET],
            claims,
        );
        if entry > self.window.newest {
            // The frame that is needed has yet to be captured, but most of its chain is here.
            let wait = self.window.slack_of(entry) - self.window.slack_of(self.window.newest);
            let step = self.entries().last_long_step(way.track);
            claims.extend(self.claim(way.track, step, want.deadline_offset + wait));
        }
    }

    fn claim_fallback(&self, want: &TileRequest, claims: &mut SendCandidates) {
        let track = Track::of(want.tile, want.level);
        let [_, keyframe] = self.cache.keyframes(track);
        let PlayoutWindow { newest, .. } = self.window;
        if !(newest..newest + self.window.frames_in(FALLBACK_WAIT)).contains(&keyframe) {
            claims.extend(self.claim(
                track,
                self.entries().last_long_step(track),
                want.deadline_offset,
            ));
        }
    }

    fn claim(
        &self,
        track: Track,
        frames: u64,
        deadline_offset: TimeDelta,
    ) -> Option<SendCandidate> {
        let frames = frames & self.window.bits_from(self.window.first);
        let mut claim = SendCandidate {
            track,
            frames,
            indebted: false,
            deadline_offset,
            rank: TimeDelta::ZERO,
        };
        self.rank(&mut claim).then_some(claim)
    }

    /// Ranks a claim by its most urgent need. False if it has none.
    fn rank(&self, claim: &mut SendCandidate) -> bool {
        let next = (claim.frames != 0).then(|| self.window.first + claim.frames.trailing_zeros());
        let debt = self.history.debts(claim.track).map(|run| run.unit.frame).min();
        claim.indebted = debt.is_some_and(|debt| next.is_none_or(|next| debt <= next));
        let Some(frame) = (if claim.indebted { debt } else { next }) else { return false };
        claim.rank = self.window.slack_of(frame) + claim.deadline_offset;
        true
    }

    /// Sends the next run that a claim needs, and returns its length.
    fn serve(&mut self, claim: &mut SendCandidate, room: usize) -> usize {
        if let Some(unit) = self.stepping_stone(claim) {
            // Whole, whatever the room: it is too late for the rest of it to be owed.
            let run = Run { unit: unit.header.id(), offset: 0, len: unit.header.size };
            self.history.mark(run.unit);
            self.burst.push(run, unit);
            return run.len as usize;
        }
        let run =
            if claim.indebted { self.history.take_debt(claim.track) } else { self.advance(claim) };
        let Some((run, unit)) = run.and_then(|run| Some((run, self.cache.get(run.unit)?))) else {
            return 0;
        };
        let len = run.len.min(room.try_into().unwrap_or(u32::MAX));
        if len < run.len {
            self.history.owe(Run { offset: run.offset + len, len: run.len - len, ..run });
        }
        self.burst.push(Run { len, ..run }, unit);
        len as usize
    }

    /// A small frame of the base that is too late for its time, but comes just before a unit so
    /// large that the viewer would otherwise have nothing to show meanwhile.
    fn stepping_stone(&self, claim: &SendCandidate) -> Option<&'c Arc<Unit>> {
        let PlayoutWindow { wanted, first, .. } = self.window;
        if claim.track != Track::BASE || claim.indebted || wanted >= first {
            return None;
        }
        let oldest =
            |frame| self.history.unsent(UnitId { track: Track::BASE, frame }, self.cache).last();
        let next = oldest(first + claim.frames.trailing_zeros())?;
        let stone = oldest(next.id.frame.checked_sub(1)?)?;
        let time = |step: Step| self.rate.time_for(step.size as usize);
        let is_decodable = self.history.has(UnitId { frame: stone.parent?, ..stone.id });
        let is_worthwhile = time(next) > LONG_UNIT && time(stone) < SHORT_UNIT;
        self.cache
            .get(stone.id)
            .filter(|_| is_decodable && is_worthwhile && stone.id.frame >= wanted)
    }

    /// Starts the oldest unit that the claim's next frame lacks. If the cache cannot complete
    /// that frame, passes over it for this burst.
    fn advance(&mut self, claim: &mut SendCandidate) -> Option<Run<UnitId>> {
        let frame = self.window.first + claim.frames.trailing_zeros();
        let id = UnitId { track: claim.track, frame };
        let rooted = |oldest: &Step| match oldest.parent {
            Some(frame) => self.history.has(UnitId { frame, ..id }),
            None => self.may_enter_at(oldest.id),
        };
        let oldest = self.history.unsent(id, self.cache).last().filter(rooted);
        if oldest.is_none_or(|oldest| oldest.id.frame == frame) {
            claim.frames &= claim.frames - 1;
        }
        let oldest = oldest?;
        self.history.mark(oldest.id);
        Some(Run { unit: oldest.id, offset: 0, len: oldest.size })
    }

    fn may_enter_at(&self, keyframe: UnitId) -> bool {
        self.strategy != Strategy::Keyframe
            || keyframe.track.is_essential()
            || keyframe.frame >= self.window.first
    }
}
