//! What a viewer has been sent.

use panorelay_cc::Run;
use panorelay_proto::cache::{Cache, ChainSum, Step};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Level, Track, UnitId};
use panorelay_proto::wire::{Due, Partial};

use crate::frames::RecentFrames;

/// The most unsent or lost runs remembered. Beyond it, the oldest one's track starts over.
const MAX_PENDING_RUNS: usize = 512;
/// A unit that is more than this many frames from its parent is one that long chains are made of.
const SHORT_STEP: Frame = 2;
/// About what one packet carries.
pub(super) const PACKET_BYTES: u32 = 1400;

/// A unit counts as sent from its first byte on. The rest of it, and what was lost, is *pending*.
#[derive(Debug)]
pub(super) struct SendHistory {
    sent: Vec<RecentFrames>,
    pending: Vec<Run<UnitId>>,
}

impl SendHistory {
    pub fn new(tracks: usize) -> Self {
        Self { sent: vec![RecentFrames::default(); tracks], pending: Vec::new() }
    }

    /// Asks the processor for what every burst looks at.
    pub fn prefetch(&self) {
        prefetch(&self.sent[..=Track::SOUND.index()]);
        prefetch(&self.pending[..]);
    }

    /// Prefetches what [`Self::covered`] looks at.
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
        let pending = self.pending(id.track).filter(|run| run.unit.frame <= id.frame);
        self.unsent_bytes(id, cache) as usize + pending.map(|run| run.len as usize).sum::<usize>()
    }

    /// The bytes of [`Self::unsent`]. Of most chains a viewer has all, nothing or only the keyframe, and
    /// those are not walked.
    pub fn unsent_bytes(&self, id: UnitId, cache: &Cache) -> u32 {
        if self.has(id) {
            return 0;
        }
        let summed = || {
            let ChainSum { keyframe, bytes } = cache.chain_sum(id)?;
            let before = !u64::MAX.checked_shl(id.frame - keyframe)?;
            match self.window(id.track, keyframe) & before {
                0 => Some(bytes),
                1 => Some(bytes - cache.step(UnitId { frame: keyframe, ..id })?.size),
                _ => None,
            }
        };
        summed().unwrap_or_else(|| self.unsent(id, cache).map(|step| step.size).sum())
    }

    pub fn mark(&mut self, id: UnitId) {
        self.sent[id.track.index()].insert(id.frame);
    }

    /// One bit for each of the 64 frames from `first`: whether it was sent on this track.
    pub fn window(&self, track: Track, first: Frame) -> u64 {
        self.sent[track.index()].window(first)
    }

    /// Like [`Self::window`] for each level of a tile, counting a higher level that has nothing pending.
    pub fn covered(&self, tile: Tile, first: Frame) -> [u64; 3] {
        let (mut covered, mut higher) = ([0; 3], 0);
        for level in Level::ALL.into_iter().rev() {
            let track = Track::of(tile, level);
            let sent = self.window(track, first);
            covered[level.index()] = sent | higher;
            if sent != 0 && level > Level::Low {
                let queued = self.pending(track).map(|run| run.unit.frame).min();
                let sound = queued.map_or(64, |frame| frame.saturating_sub(first));
                higher |= sent & !u64::MAX.unbounded_shl(sound);
            }
        }
        covered
    }

    /// Notes the newest unit of a track that another relay sent. Of the base, only its chain is
    /// counted on, if the cache shows that. Otherwise all before it is, since a later unit can need
    /// nothing older that is not in that chain. A standby has no tiles, and a new home only the newest chain.
    pub fn credit(&mut self, id: UnitId, cache: &Cache) {
        let Some(sent) = self.sent.get_mut(id.track.index()) else { return };
        if id.track.is_essential() && cache.get(id).is_some() {
            cache.steps(id).for_each(|step| sent.insert(step.id.frame));
        } else {
            sent.insert_up_to(id.frame);
        }
    }

    /// Drops what is pending of the chain of a frame that has been shown: another relay sent it.
    pub fn credit_shown(&mut self, frame: Frame, cache: &Cache) {
        let chain = || cache.steps(UnitId { track: Track::BASE, frame });
        self.pending.retain(|queued| {
            queued.unit.track != Track::BASE || chain().all(|step| step.id != queued.unit)
        });
    }

    /// Notes a unit of the base that another relay began: only its gaps are pending.
    pub fn credit_part(&mut self, Partial { frame, gaps }: &Partial, cache: &Cache) {
        let unit = UnitId { track: Track::BASE, frame: *frame };
        let Some(size) = cache.get(unit).map(|unit| unit.header.size) else { return };
        self.mark(unit);
        for gap in gaps.iter().filter(|gap| !gap.is_empty() && gap.end <= size) {
            self.enqueue(Run { unit, offset: gap.start, len: gap.end - gap.start });
        }
    }

    /// Like [`Self::credit_part`], for a unit that may have been begun here too.
    pub fn keep_to_gaps(&mut self, partial: &Partial, cache: &Cache) {
        let unit = UnitId { track: Track::BASE, frame: partial.frame };
        if !self.has(unit) {
            return self.credit_part(partial, cache);
        }
        let mut offset = 0;
        for gap in partial.gaps.iter().chain([&(u32::MAX..u32::MAX)]) {
            if self.pending.len() < MAX_PENDING_RUNS {
                self.cancel(Run { unit, offset, len: gap.start.saturating_sub(offset) });
            }
            offset = gap.end;
        }
    }

    pub fn enqueue(&mut self, run: Run<UnitId>) {
        let adjoins =
            |it: &&mut Run<UnitId>| it.unit == run.unit && it.offset + it.len == run.offset;
        if let Some(last) = self.pending.last_mut().filter(adjoins) {
            last.len += run.len;
            return;
        }
        self.pending.push(run);
        if self.pending.len() > MAX_PENDING_RUNS {
            let track = self.pending[0].unit.track;
            self.pending.retain(|run| run.unit.track != track);
            self.sent[track.index()] = RecentFrames::default();
        }
    }

    /// Takes a run out of what is pending.
    pub fn cancel(&mut self, done: Run<UnitId>) {
        let end = |run: &Run<UnitId>| run.offset + run.len;
        let overlaps = |queued: &Run<UnitId>| {
            queued.unit == done.unit && queued.offset.max(done.offset) < end(queued).min(end(&done))
        };
        while let Some(index) = self.pending.iter().position(overlaps) {
            let queued = self.pending[index];
            let before = Run { len: done.offset.saturating_sub(queued.offset), ..queued };
            let after =
                Run { offset: end(&done), len: end(&queued).saturating_sub(end(&done)), ..queued };
            self.pending
                .splice(index..=index, [before, after].into_iter().filter(|rest| rest.len > 0));
        }
    }

    pub fn pending(&self, track: Track) -> impl Iterator<Item = &Run<UnitId>> {
        self.pending.iter().filter(move |run| run.unit.track == track)
    }

    /// Whether any of a run is pending.
    pub fn is_pending(&self, Run { unit, offset, len }: Run<UnitId>) -> bool {
        self.pending
            .iter()
            .any(|it| it.unit == unit && it.offset < offset + len && offset < it.offset + it.len)
    }

    /// The part of a unit's chain that has not been sent, newest first.
    pub fn unsent(&self, id: UnitId, cache: &Cache) -> impl Iterator<Item = Step> {
        cache.steps(id).take_while(|step| !self.has(step.id))
    }

    /// The bytes that have yet to go before one more frame of the base can be shown.
    pub fn base_lacking(&self, cache: &Cache) -> usize {
        let bytes: u32 = self.pending(Track::BASE).map(|run| run.len).sum();
        let newest = UnitId { track: Track::BASE, frame: cache.newest().unwrap_or_default() };
        let next = || self.unsent(newest, cache).last().map_or(0, |step| step.size);
        (if bytes > 0 { bytes } else { next() }) as usize
    }

    /// Removes a track's oldest pending run, to send it.
    pub fn dequeue(&mut self, track: Track) -> Option<Run<UnitId>> {
        let of_track = self.pending.iter().enumerate().filter(|(_, run)| run.unit.track == track);
        let (index, _) = of_track.min_by_key(|(_, run)| run.unit.frame)?;
        Some(self.pending.remove(index))
    }

    /// Takes out a run that the viewer lacks of a unit of this `size`, to send it.
    pub fn take_lacking(&mut self, id: UnitId, size: u32) -> Option<Run<UnitId>> {
        if !self.has(id) {
            self.mark(id);
            return Some(Run { unit: id, offset: 0, len: size });
        }
        Some(self.pending.remove(self.pending.iter().position(|run| run.unit == id)?))
    }

    /// A keyframe of the base that has been begun, and is worth finishing even if another has come
    /// since: the viewer will show it, and sooner than it could have the other.
    pub fn nearly_sent(&self, due: Option<Due>, cache: &Cache) -> Option<UnitId> {
        let id = self.pending(Track::BASE).map(|run| run.unit).min()?;
        let header = cache.get(id)?.header;
        let rest: u32 =
            self.pending(Track::BASE).filter(|run| run.unit == id).map(|run| run.len).sum();
        // A newcomer mostly waits for the present, so it is spared only what costs next to nothing.
        let most = match due.filter(|due| due.has_shown) {
            Some(due) if due.frame > id.frame => 0,
            Some(_) => header.size / 3 * 2,
            None => (2 * PACKET_BYTES).min(header.size / 2),
        };
        (header.parent.is_none() && rest <= most).then_some(id)
    }

    /// Drops the pending runs that no frame from `first` on can need, but for those of the `spared` unit.
    pub fn expire(&mut self, first: Frame, spared: Option<UnitId>, cache: &Cache) {
        let sent = &mut self.sent;
        self.pending.retain(|&Run { unit: id, .. }| {
            let keep = is_needed(id, first, cache) || Some(id) == spared;
            if !keep {
                sent[id.track.index()].remove(id.frame);
            }
            keep
        });
    }
}

/// The newest unit of a track, up to the frame `until`, that later frames will be predicted from.
pub(super) fn newest_reference(track: Track, until: Frame, cache: &Cache) -> Frame {
    let end = cache.end_of(track).min(until + 1).saturating_sub(1);
    let is_long = |it: &Step| it.parent.is_none_or(|parent| it.id.frame - parent > SHORT_STEP);
    let mut steps = cache.steps(UnitId { track, frame: end }).take(SHORT_STEP as usize + 1);
    steps.find(is_long).map_or(end, |step| step.id.frame)
}

/// Whether a unit is in the cache, and any frame from `first` on can need it.
pub(super) fn is_needed(id: UnitId, first: Frame, cache: &Cache) -> bool {
    // A chain with a hole, which the camera has yet to fill, may lead to any earlier frame.
    let mut chain = cache.steps(UnitId { frame: first, ..id });
    let is_needed = id.frame >= first
        || chain.find(|step| step.parent < Some(id.frame)).is_none_or(|step| step.id == id);
    is_needed && cache.get(id).is_some()
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::units::Time;

    use super::*;

    #[test]
    fn a_relay_that_is_still_getting_the_chain_does_not_send_it_to_a_viewer_who_is_past_it() {
        let (mut history, base) =
            (SendHistory::new(1), |frame| UnitId { track: Track::BASE, frame });
        history.credit(base(45), &sample::cache(32));
        let unsent =
            Vec::from_iter(history.unsent(base(53), &sample::cache(53)).map(|it| it.id.frame));
        assert_eq!(unsent, [53, 52, 48]);
    }

    #[test]
    fn the_unsent_bytes_are_those_of_the_unsent_units_whatever_has_been_sent() {
        let (cache, random) = (sample::cache(100), &mut fastrand::Rng::with_seed(1));
        let id = |frame| UnitId { track: Track(5), frame };
        for _ in 0..500 {
            let mut history = SendHistory::new(6);
            (0..random.u8(..4)).for_each(|_| history.mark(id(4 * random.u32(15..26))));
            for id in (60..105).map(id) {
                let walked: u32 = history.unsent(id, &cache).map(|step| step.size).sum();
                assert_eq!(history.unsent_bytes(id, &cache), walked, "{id:?}");
            }
        }
    }

    #[test]
    fn a_chain_of_which_at_most_the_keyframe_was_sent_is_not_walked() {
        let (cache, id) = (sample::cache(100), |frame| UnitId { track: Track(5), frame });
        let mut history = SendHistory::new(6);
        history.unsent_bytes(id(95), &cache);
        assert_eq!(cache.walked(), 1);
        history.mark(id(64));
        history.unsent_bytes(id(95), &cache);
        assert_eq!(cache.walked(), 3);
    }

    #[test]
    fn a_keyframe_that_is_nearly_sent_is_finished_although_another_has_come() {
        let (cache, unit) = (sample::cache(64), UnitId { track: Track::BASE, frame: 32 });
        let is_finished = |len: u32, frame, has_shown| {
            let mut history = SendHistory::new(1);
            history.enqueue(Run { unit, offset: 10_000 - len, len });
            let due = Some(Due { take: cache.take().id, frame, at: Time(0), has_shown });
            history.expire(64, history.nearly_sent(due, &cache), &cache);
            history.pending(Track::BASE).next().is_some()
        };
        assert!(is_finished(5000, 3, true) && is_finished(2000, 64, false));
        assert!(!is_finished(8000, 3, true) && !is_finished(5000, 64, false));
        assert!(!is_finished(2000, 40, true), "the viewer is past it");
    }
}
