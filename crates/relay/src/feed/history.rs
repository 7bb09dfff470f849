//! What a viewer has been sent.

use panorelay_cc::Run;
use panorelay_proto::cache::{Cache, Step};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Level, MAX_CHAIN_FRAMES, Track, UnitId};
use panorelay_proto::wire::Partial;

use crate::frames::RecentFrames;

/// The most unsent or lost runs remembered. Beyond it, the oldest one's track starts over.
const MAX_DEBTS: usize = 512;

/// A unit counts as sent from its first byte on. The rest of it, and what was lost, is a debt.
#[derive(Debug)]
pub(super) struct SendHistory {
    sent: Vec<RecentFrames>,
    debts: Vec<Run<UnitId>>,
}

impl SendHistory {
    pub fn new(tracks: usize) -> Self {
        Self { sent: vec![RecentFrames::default(); tracks], debts: Vec::new() }
    }

    /// Asks the processor for what every burst looks at.
    pub fn prefetch(&self) {
        prefetch(&self.sent[..=Track::SOUND.index()]);
        prefetch(&self.debts[..]);
    }

    /// The same for what [`Self::covered`] looks at.
    pub fn prefetch_tile(&self, tile: Tile) {
        let [low, top] = [Level::Low, Level::Top].map(|level| Track::of(tile, level).index());
        prefetch(&self.sent[low..=top]);
    }

    pub fn has(&self, id: UnitId) -> bool {
        self.sent[id.track.index()].contains(id.frame)
    }

    /// The level at which a tile is being sent: the one whose run of consecutive frames reaches
    /// farthest, from just before `first` on. The scattered frames of a chain are no run.
    pub fn flowing(&self, tile: Tile, first: Frame) -> Option<Level> {
        let reach = |level: Level| {
            let sent = self.window(Track::of(tile, level), first.saturating_sub(3));
            Some(((sent & sent >> 1).checked_ilog2()?, level))
        };
        Level::ALL.into_iter().filter_map(reach).max().map(|(_, level)| level)
    }

    /// The bytes still to be sent before a unit can be decoded.
    pub fn lacking_bytes(&self, id: UnitId, cache: &Cache) -> usize {
        let debts = self.debts(id.track).filter(|run| run.unit.frame <= id.frame);
        let unsent = self.unsent(id, cache).map(|step| step.size);
        unsent.chain(debts.map(|run| run.len)).map(|len| len as usize).sum()
    }

    pub fn mark(&mut self, id: UnitId) {
        self.sent[id.track.index()].insert(id.frame);
    }

    /// One bit for each of the 64 frames from `first`: whether it was sent on this track.
    pub fn window(&self, track: Track, first: Frame) -> u64 {
        self.sent[track.index()].window(first)
    }

    /// The same for each level of a tile: at that level, or a higher one that has no debt to spoil it.
    pub fn covered(&self, tile: Tile, first: Frame) -> [u64; 3] {
        let (mut covered, mut higher) = ([0; 3], 0);
        for level in Level::ALL.into_iter().rev() {
            let track = Track::of(tile, level);
            let sent = self.window(track, first);
            covered[level.index()] = sent | higher;
            if sent != 0 && level > Level::Low {
                let debt = self.debts(track).map(|run| run.unit.frame).min();
                let sound = debt.map_or(64, |frame| frame.saturating_sub(first));
                higher |= sent & !u64::MAX.unbounded_shl(sound);
            }
        }
        covered
    }

    /// Notes the newest unit of a track that another relay sent. Of the base, only its chain is
    /// counted on. Of a tile, all before it is: a standby has no tiles to show it the chain, and a
    /// later unit can need nothing older that is not in that chain.
    pub fn credit(&mut self, id: UnitId, cache: &Cache) {
        let Some(sent) = self.sent.get_mut(id.track.index()) else { return };
        if id.track.is_essential() {
            sent.insert(id.frame);
            cache.steps(id).for_each(|step| sent.insert(step.id.frame));
        } else {
            (id.frame.saturating_sub(MAX_CHAIN_FRAMES)..=id.frame).for_each(|it| sent.insert(it));
        }
    }

    /// Cancels the debts in the chain of a frame that has been shown. Another relay has paid them.
    pub fn credit_shown(&mut self, frame: Frame, cache: &Cache) {
        let chain = || cache.steps(UnitId { track: Track::BASE, frame });
        self.debts.retain(|debt| {
            debt.unit.track != Track::BASE || chain().all(|step| step.id != debt.unit)
        });
    }

    /// Notes a unit of the base that another relay began: only its gaps are owed.
    pub fn credit_part(&mut self, Partial { frame, gaps }: &Partial, cache: &Cache) {
        let unit = UnitId { track: Track::BASE, frame: *frame };
        let Some(size) = cache.get(unit).map(|unit| unit.header.size) else { return };
        self.mark(unit);
        for gap in gaps.iter().filter(|gap| !gap.is_empty() && gap.end <= size) {
            self.owe(Run { unit, offset: gap.start, len: gap.end - gap.start });
        }
    }

    pub fn owe(&mut self, run: Run<UnitId>) {
        let adjoins =
            |it: &&mut Run<UnitId>| it.unit == run.unit && it.offset + it.len == run.offset;
        if let Some(last) = self.debts.last_mut().filter(adjoins) {
            last.len += run.len;
            return;
        }
        self.debts.push(run);
        if self.debts.len() > MAX_DEBTS {
            let track = self.debts[0].unit.track;
            self.debts.retain(|run| run.unit.track != track);
            self.sent[track.index()] = RecentFrames::default();
        }
    }

    /// Takes a run out of the debts.
    pub fn cancel(&mut self, paid: Run<UnitId>) {
        let end = |run: &Run<UnitId>| run.offset + run.len;
        let overlaps = |debt: &Run<UnitId>| {
            debt.unit == paid.unit && debt.offset.max(paid.offset) < end(debt).min(end(&paid))
        };
        while let Some(index) = self.debts.iter().position(overlaps) {
            let debt = self.debts[index];
            let before = Run { len: paid.offset.saturating_sub(debt.offset), ..debt };
            let after =
                Run { offset: end(&paid), len: end(&debt).saturating_sub(end(&paid)), ..debt };
            self.debts
                .splice(index..=index, [before, after].into_iter().filter(|rest| rest.len > 0));
        }
    }

    pub fn debts(&self, track: Track) -> impl Iterator<Item = &Run<UnitId>> {
        self.debts.iter().filter(move |run| run.unit.track == track)
    }

    /// Whether any of a run is owed.
    pub fn owes(&self, Run { unit, offset, len }: Run<UnitId>) -> bool {
        self.debts
            .iter()
            .any(|it| it.unit == unit && it.offset < offset + len && offset < it.offset + it.len)
    }

    /// The part of a unit's chain that has not been sent, newest first.
    pub fn unsent(&self, id: UnitId, cache: &Cache) -> impl Iterator<Item = Step> {
        cache.steps(id).take_while(|step| !self.has(step.id))
    }

    /// The bytes that have yet to go before one more frame of the base can be shown.
    pub fn base_lacking(&self, cache: &Cache) -> usize {
        let owed: u32 = self.debts(Track::BASE).map(|run| run.len).sum();
        let newest = UnitId { track: Track::BASE, frame: cache.newest().unwrap_or_default() };
        let next = || self.unsent(newest, cache).last().map_or(0, |step| step.size);
        (if owed > 0 { owed } else { next() }) as usize
    }

    /// Removes a track's oldest debt, to pay it.
    pub fn take_debt(&mut self, track: Track) -> Option<Run<UnitId>> {
        let of_track = self.debts.iter().enumerate().filter(|(_, run)| run.unit.track == track);
        let (index, _) = of_track.min_by_key(|(_, run)| run.unit.frame)?;
        Some(self.debts.remove(index))
    }

    /// Cancels the debts that no frame from `first` on can need.
    pub fn write_off(&mut self, first: Frame, cache: &Cache) {
        let sent = &mut self.sent;
        self.debts.retain(|&Run { unit: id, .. }| {
            let keep = is_needed(id, first, cache);
            if !keep {
                sent[id.track.index()].remove(id.frame);
            }
            keep
        });
    }
}

/// Whether a unit is in the cache, and any frame from `first` on can need it.
pub(super) fn is_needed(id: UnitId, first: Frame, cache: &Cache) -> bool {
    // A chain with a hole, which the camera has yet to fill, may lead to any earlier frame.
    let mut chain = cache.steps(UnitId { frame: first, ..id });
    let is_needed = id.frame >= first
        || chain.find(|step| step.parent < Some(id.frame)).is_none_or(|step| step.id == id);
    is_needed && cache.get(id).is_some()
}
