//! Which of a take's units go down one trunk, and how urgently.

use std::cmp::Reverse;
use std::sync::Arc;

use panorelay_proto::cache::{Cache, MAX_FRAMES};
use panorelay_proto::unit::{Frame, Header, Level, Track, Tracks, Unit, UnitId};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Holds, TransportFeedback};

use crate::trunk::params::params;
use crate::trunk::{Priority, TrunkSender};

/// The most units with which tiles start on a trunk: half as many again as the longest chains of 256
/// tiles have. Any further tracks start at their next keyframes.
const MAX_OPENING_UNITS: usize = 100_000;

/// Which parts of a take flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// The base and the sound.
    pub essentials: bool,
    /// Each level of every tile, lowest first.
    pub levels: [bool; 3],
}

impl Selection {
    /// The base and the sound alone.
    pub const BASE: Self = Self { essentials: true, levels: [false; 3] };
    /// Those and the low level.
    pub const LOW: Self = Self { essentials: true, levels: [true, false, false] };
    /// Every track.
    pub const ALL: Self = Self { essentials: true, levels: [true; 3] };

    /// Whether a track may flow. The original does only beside all others, and while it is watched.
    pub fn includes(self, track: Track) -> bool {
        match track.tile() {
            Some((_, level)) => self.levels[level.index()],
            None if track == Track::ORIGINAL => self == Self::ALL,
            None => self.essentials,
        }
    }

    /// Its nominal bitrate, less the tracks that the camera leaves out. Each level counts as far as
    /// its units bear it out, and for what is left of the `benefit` of the doubt.
    pub fn bitrate(self, cache: &Cache, benefit: Rate) -> Rate {
        let (take, mut doubtful) = (cache.take(), Rate::ZERO);
        let mut sum = if self.essentials { cache.base_rate() } else { Rate::ZERO };
        for level in Level::ALL.into_iter().filter(|level| self.levels[level.index()]) {
            let sent = cache.catalog().level(level).filter(|info| info.is_sent()).count();
            let declared =
                take.level_rates[level.index()] * (sent as f64 / take.layout.tile_count() as f64);
            let credible = declared.min(cache.credible_rate(Some(level)));
            (sum, doubtful) = (sum + credible, doubtful + declared - credible);
        }
        let original = cache.catalog().original.filter(|_| cache.originals().next().is_some());
        let original = original.filter(|_| self == Self::ALL).map_or(Rate::ZERO, |it| it.bitrate);
        sum + original.min(take.level_rates[Level::Top.index()]) + doubtful.min(benefit)
    }
}

/// A trunk, and what its far end wants.
#[derive(Debug)]
pub struct TrunkFilter {
    /// The trunk.
    pub trunk: TrunkSender,
    /// What the far end last said it holds.
    holds: Holds,
    selection: Selection,
    /// The tracks that viewers beyond it are being sent.
    watched: Tracks,
    /// Tracks that are selected, but that the link has no room for.
    left_out: Tracks,
}

impl TrunkFilter {
    /// A filter through which nothing flows yet, on a link of about `rate`.
    pub fn new(now: Time, rate: Rate) -> Self {
        let (watched, holds, selection, left_out) = Default::default();
        Self { trunk: TrunkSender::new(now, rate), watched, holds, selection, left_out }
    }

    /// What flows.
    pub fn selection(&self) -> Selection {
        self.selection
    }

    /// Has these tracks go before the other tiles.
    pub fn watch(&mut self, watched: Tracks) {
        if std::mem::replace(&mut self.watched, watched) != watched {
            self.trunk.promote(|track| watched.contains(track));
        }
    }

    /// Changes what flows. A track that is new to it starts with what the far end needs to decode
    /// the units to come, so that it need not wait for a keyframe.
    pub fn select(&mut self, now: Time, selection: Selection, cache: &Cache) {
        self.take_over(now, selection, None, cache);
    }

    /// As [`Self::select`], in place of another path that has delivered all before the frame
    /// `undelivered`. The frames that viewers have missed and can still show go first, in order.
    pub fn take_over(
        &mut self,
        now: Time,
        selection: Selection,
        undelivered: Option<Frame>,
        cache: &Cache,
    ) {
        let before = std::mem::replace(&mut self.selection, selection);
        if before == selection {
            return;
        }
        self.trunk.retain(|unit| selection.includes(unit.header.track));
        let replayed = (params().replay / cache.take().frame_interval()) as Frame;
        let oldest_shown = cache.newest().unwrap_or_default().saturating_sub(replayed);
        let first_missed = oldest_shown.max(undelivered.unwrap_or_default());
        let (mut missed, mut ancestors) = (Vec::new(), Vec::new());
        for track in cache.take().tracks() {
            if !selection.includes(track) || before.includes(track) || self.left_out.contains(track)
            {
                continue;
            }
            if track.is_essential() {
                self.open(now, track, cache);
                self.open_older(now, track, cache);
                continue;
            }
            if missed.len() + ancestors.len() >= MAX_OPENING_UNITS {
                break;
            }
            let mut units = self.lacking_since(first_missed, track, cache);
            ancestors.extend(units.extract_if(.., |unit| unit.header.frame < first_missed));
            missed.extend(units);
        }
        missed.sort_by_key(|unit| unit.header.frame);
        for unit in missed {
            self.offer(now, unit);
        }
        // The newer an ancestor, the likelier that a slow viewer still lacks it.
        ancestors.sort_by_key(|unit| Reverse(unit.header.frame));
        for unit in ancestors {
            let is_watched = self.watched.contains(unit.header.track);
            let priority = if is_watched { Priority::Ancestors } else { Priority::OtherAncestors };
            self.trunk.push(now, unit.clone(), priority);
        }
    }

    /// Stops sending these tracks, and no others. A track that resumes starts with its chain.
    pub fn leave_out(&mut self, now: Time, left_out: Tracks, cache: &Cache) {
        let before = std::mem::replace(&mut self.left_out, left_out);
        if before != left_out {
            self.trunk.retain(|unit| !left_out.contains(unit.header.track));
            for track in before.without(&left_out).to_vec() {
                self.open(now, track, cache);
            }
        }
    }

    /// The size of the chain with which a track would start.
    pub fn chain_bytes(&self, track: Track, cache: &Cache) -> usize {
        self.lacking(track, cache).iter().map(|unit| unit.header.size as usize).sum()
    }

    /// Takes in what the far end holds, and sends no more of the base up to there.
    pub fn on_holds(&mut self, holds: Holds) {
        self.holds = holds;
        self.trunk.retain(|unit| !is_redundant(&self.holds, &unit.header));
    }

    /// Takes in the far end's feedback.
    pub fn on_feedback(&mut self, now: Time, feedback: &TransportFeedback) {
        self.trunk.on_feedback(now, feedback, |Unit { header, .. }| {
            self.selection.includes(header.track)
                && !self.left_out.contains(header.track)
                && !is_redundant(&self.holds, header)
        });
    }

    /// Starts afresh from the newest frame, after an outage. What was missed is too old to show.
    pub fn resume(&mut self, now: Time, cache: &Cache) {
        // The far end has what it acknowledged of the base's chain, which is mostly the keyframe.
        let unsure = self.trunk.oldest_undelivered(|track| track == Track::BASE);
        if self.holds.take != cache.take().id || self.holds.frames.is_empty() {
            self.holds = Holds { take: cache.take().id, frames: vec![None] };
        }
        let held = &mut self.holds.frames[Track::BASE.index()];
        *held = unsure.and_then(|frame| frame.checked_sub(1)).max(*held);
        self.trunk.restart(now);
        cache.take().tracks().for_each(|track| self.open(now, track, cache));
    }

    /// Queues what the far end lacks of the chain to a track's newest unit.
    fn open(&mut self, now: Time, track: Track, cache: &Cache) {
        self.lacking(track, cache).into_iter().for_each(|unit| self.offer(now, unit));
    }

    /// Queues the base's or the sound's other frames that viewers may still be showing. They only
    /// soften a takeover, and must not hold up the sender's own viewers.
    fn open_older(&mut self, now: Time, track: Track, cache: &Cache) {
        let mut walked = Walked::default();
        for unit in self.lacking(track, cache) {
            walked.visit(unit.header.frame);
        }
        for last in cache.units(track).rev().take(cache.reach() as usize) {
            for unit in self.lacking_for(last, &mut walked, cache) {
                self.trunk.push(now, unit.clone(), Priority::Watched);
            }
        }
    }

    /// What the far end lacks of the chain to a track's newest unit, oldest first. A unit of that chain
    /// may still be on its way here. It will be sent alone, so the chain of the unit before it goes now.
    fn lacking<'c>(&self, track: Track, cache: &'c Cache) -> Vec<&'c Arc<Unit>> {
        let (mut lacking, mut walked) = (Vec::new(), Walked::default());
        let mut units = cache.units(track).rev();
        let mut last = units.next();
        while let Some(unit) = last {
            let part = self.lacking_for(unit, &mut walked, cache);
            let parent = part.first().and_then(|oldest| oldest.header.parent);
            let missing = parent.filter(|&frame| cache.get(UnitId { track, frame }).is_none());
            last = missing.and_then(|frame| units.find(|it| it.header.frame < frame));
            lacking.splice(..0, part);
        }
        lacking
    }

    /// What the far end lacks of a track's units from the frame `first` on, and of their chains.
    fn lacking_since<'c>(
        &self,
        first: Frame,
        track: Track,
        cache: &'c Cache,
    ) -> Vec<&'c Arc<Unit>> {
        let (mut lacking, mut walked) = (Vec::new(), Walked::default());
        for (age, unit) in cache.units(track).rev().enumerate() {
            if age > 0 && unit.header.frame < first {
                break;
            }
            lacking.extend(self.lacking_for(unit, &mut walked, cache));
        }
        lacking.sort_by_key(|unit| unit.header.frame);
        lacking
    }

    /// What the far end lacks of a unit's chain, oldest first, as far as it has not been `walked`.
    fn lacking_for<'c>(
        &self,
        last: &Unit,
        walked: &mut Walked,
        cache: &'c Cache,
    ) -> Vec<&'c Arc<Unit>> {
        let chain = cache.chain(last.header.id()).take_while(|it| walked.visit(it.header.frame));
        let mut lacking: Vec<_> =
            chain.take_while(|it| is_lacking(&self.holds, &it.header)).collect();
        lacking.reverse();
        lacking
    }

    /// Lets nothing more flow, as when the take has changed.
    pub fn shut(&mut self) {
        self.selection = Selection::default();
    }

    /// Queues a unit, if its track flows.
    pub fn offer(&mut self, now: Time, unit: &Arc<Unit>) {
        let track = unit.header.track;
        let flows = self.selection.includes(track) && !self.left_out.contains(track);
        if !flows || is_redundant(&self.holds, &unit.header) {
            return;
        }
        if track == Track::BASE && unit.header.parent.is_none() {
            // What is left of an old chain may bring a picture sooner than this keyframe. If not, all
            // that was built on it goes with it.
            let old_bytes = self.trunk.essential_bytes(|old| is_superseded(old, &unit.header));
            if old_bytes > unit.header.size as usize {
                let Header { frame, .. } = unit.header;
                self.trunk.retain(|old| old.header.track != track || old.header.frame > frame);
            }
        }
        let priority = match (track.is_essential(), self.watched.contains(track)) {
            (_, false) if track == Track::ORIGINAL => return,
            // Its keyframes are large, and must not hold up the tiles of other viewers.
            (_, true) if track == Track::ORIGINAL => Priority::Live,
            (true, _) => Priority::Essential,
            (false, true) => Priority::Watched,
            (false, false) => Priority::Live,
        };
        self.trunk.push(now, unit.clone(), priority);
    }
}

/// The frames of one track that walks along its chains have passed. Chains share most of their
/// units, so each walk stops where it meets an earlier one.
#[derive(Default)]
struct Walked([u64; MAX_FRAMES as usize / 64]);

impl Walked {
    /// Notes a cached frame, and says whether it is new.
    fn visit(&mut self, frame: Frame) -> bool {
        let (word, bit) = (&mut self.0[(frame % MAX_FRAMES) as usize / 64], 1 << (frame % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

/// Whether a unit is newer than the last of its track that the far end can decode.
fn is_lacking(holds: &Holds, header: &Header) -> bool {
    let held = holds.frames.get(header.track.index()).copied().flatten();
    holds.take != header.take || Some(header.frame) > held
}

/// Whether it is of the base, and has reached the far end by the other home or been overtaken there.
fn is_redundant(holds: &Holds, header: &Header) -> bool {
    header.track == Track::BASE && !is_lacking(holds, header)
}

/// Whether a unit is part of a chain so old that the far end would rather have the new `keyframe`.
fn is_superseded(old: &Header, keyframe: &Header) -> bool {
    old.track == keyframe.track && keyframe.captured - old.captured > params().old_chain
}

/// What a cache holds. Tracks after the last of which it has anything are left out.
pub fn holds(cache: &Cache) -> Holds {
    let mut frames: Vec<_> =
        (0..cache.take().track_count() as u16).map(|track| held(cache, Track(track))).collect();
    frames.truncate(frames.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
    Holds { take: cache.take().id, frames }
}

/// What a cache holds of the base.
pub fn holds_of_base(cache: &Cache) -> Holds {
    Holds { take: cache.take().id, frames: vec![held(cache, Track::BASE)] }
}

/// The newest frame of a track that a cache has with its whole chain.
fn held(cache: &Cache, track: Track) -> Option<Frame> {
    let mut broken = Walked::default();
    let mut is_whole = |id| {
        let steps = cache.steps(id).take_while(|step| broken.visit(step.id.frame));
        steps.last().is_some_and(|step| step.parent.is_none())
    };
    // To say that none of the base is held would bring its whole chain again, ahead of all else.
    let most = if track.is_essential() { cache.reach() as usize } else { params().recent_units };
    let mut recent = cache.units(track).rev().take(most).map(|unit| unit.header.id());
    recent.find(|&id| is_whole(id)).map(|id| id.frame)
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn only_the_chain_to_the_newest_base_is_urgent_and_tiles_go_when_they_are_no_longer_wanted() {
        let cache = sample::cache(39);
        let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
        filter.select(Time(0), Selection::ALL, &cache);
        filter.select(Time(0), Selection::BASE, &cache);
        let chain = [32, 36, 38, 39].map(|frame| sample::unit(Track::BASE, frame).header.size);
        assert_eq!(filter.trunk.waiting(Priority::Essential), chain.iter().sum::<u32>() as usize);
        assert!(filter.trunk.waiting(Priority::Watched) > 0);
        assert_eq!(filter.trunk.waiting(Priority::Live), 0);
    }

    #[test]
    fn the_chain_behind_a_unit_that_is_still_on_its_way_is_urgent_too() {
        let mut cache = Cache::new(sample::take());
        for frame in (32..=38).filter(|&frame| frame != 36) {
            cache.insert(Arc::new(sample::unit(Track::BASE, frame)));
        }
        let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
        filter.select(Time(0), Selection::BASE, &cache);
        let waiting = [Priority::Essential, Priority::Watched].map(|it| filter.trunk.waiting(it));
        assert_eq!(waiting, [bytes(Track::BASE, [32, 34, 35, 38]), bytes(Track::BASE, [33, 37])]);
    }

    #[test]
    fn the_base_that_the_far_end_has_had_from_the_other_home_is_not_sent() {
        let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
        filter.select(Time(0), Selection::BASE, &sample::cache(39));
        filter.on_holds(holds(&sample::cache(38)));
        filter.offer(Time(0), &Arc::new(sample::unit(Track::BASE, 0)));
        let newest = sample::unit(Track::BASE, 39).header.size as usize;
        assert_eq!(filter.trunk.waiting(Priority::Essential), newest);
    }

    #[test]
    fn a_relay_without_tiles_does_not_list_them() {
        let mut cache = Cache::new(sample::take());
        cache.insert(Arc::new(sample::unit(Track::BASE, 0)));
        assert_eq!(holds(&cache).frames, [Some(0)]);
    }

    const TILES: Selection = Selection { essentials: false, ..Selection::ALL };

    fn bytes(track: Track, frames: impl IntoIterator<Item = Frame>) -> usize {
        frames.into_iter().map(|frame| sample::unit(track, frame).header.size as usize).sum()
    }

    #[test]
    fn after_a_failover_every_missed_frame_goes_before_the_part_of_the_chain_that_viewers_have() {
        let (cache, track) = (sample::cache(53), Track(50));
        let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
        filter.watch([track].into_iter().collect());
        filter.take_over(Time(0), TILES, Some(50), &cache);
        let waiting = [Priority::Watched, Priority::Ancestors].map(|it| filter.trunk.waiting(it));
        assert_eq!(waiting, [bytes(track, 50..=53), bytes(track, [32, 36, 40, 44, 48])]);
    }

    #[test]
    fn a_track_that_comes_to_be_watched_takes_its_waiting_chain_with_it() {
        let (cache, track) = (sample::cache(39), Track(50));
        let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
        filter.take_over(Time(0), TILES, Some(38), &cache);
        filter.watch([track].into_iter().collect());
        let waiting = [Priority::Watched, Priority::Ancestors].map(|it| filter.trunk.waiting(it));
        assert_eq!(waiting, [bytes(track, [38, 39]), bytes(track, [32, 36])]);
    }

    #[test]
    fn a_keyframe_replaces_all_of_an_old_chain_or_none_of_it() {
        let waiting = |old: &[Frame]| {
            let mut filter = TrunkFilter::new(Time(0), Rate::mbps(1.0));
            filter.select(Time(0), Selection::BASE, &Cache::new(sample::take()));
            for &frame in old.iter().chain(&[28, 32]) {
                filter.offer(Time(0), &Arc::new(sample::unit(Track::BASE, frame)));
            }
            filter.trunk.waiting(Priority::Essential)
        };
        assert_eq!(waiting(&[4, 8]), bytes(Track::BASE, [4, 8, 28, 32]));
        assert_eq!(waiting(&[0, 4, 8]), bytes(Track::BASE, [32]));
    }

    #[test]
    fn after_an_outage_the_part_of_the_chain_that_had_arrived_is_not_sent_again() {
        let mut filter = TrunkFilter::new(Time(0), Rate::mbps(1.0));
        filter.select(Time(0), Selection::BASE, &Cache::new(sample::take()));
        for frame in 43..=53 {
            filter.offer(Time(0), &Arc::new(sample::unit(Track::BASE, frame)));
        }
        filter.resume(Time(0), &sample::cache(53));
        let of_base = filter.trunk.essential_bytes(|header| header.track == Track::BASE);
        assert_eq!(of_base, bytes(Track::BASE, [44, 48, 52, 53]));
    }
}
