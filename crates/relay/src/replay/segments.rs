//! The stretches of recordings that a shard has read, which all its replays share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::{Frame, Track, Unit, UnitId};
use panorelay_proto::units::Time;
use panorelay_recorder::stretch_frames;

use super::storage::{ReplayRequest, StoredTake, TrackUnits};
use crate::config::TICK;
use crate::params::replay::params;

/// Why a unit is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lack {
    /// It is being read, or will be when there is room.
    Pending,
    /// It was not found, and whether every holder has answered.
    Absent { is_lost: bool },
}

/// The frames of one take that make one object of the archive.
#[derive(Default)]
pub(super) struct Segment {
    units: TrackUnits,
    bytes: usize,
    /// The saved frames that the read under way seeks, and those that the last one sought.
    seeking: Option<FrameSet>,
    sought: Option<FrameSet>,
    /// When the read under way began, and whether it is still at the relay's own disk.
    asked_at: Time,
    is_at_disk: bool,
    is_lost: bool,
    /// When to read it again, because saved frames were not found.
    retry_at: Option<Time>,
    used_at: Time,
}

impl Segment {
    /// Its units of a track. After a change of level, their ancestors from earlier frames come first.
    pub fn track(&self, track: Track) -> &[Arc<Unit>] {
        self.units.0.get(&track).map_or(&[], |units| units)
    }

    fn get(&self, id: UnitId) -> Option<&Arc<Unit>> {
        let units = self.track(id.track);
        Some(&units[units.binary_search_by_key(&id.frame, |unit| unit.header.frame).ok()?])
    }
}

#[derive(Default)]
pub(super) struct Segments {
    by_take: BTreeMap<Key, BTreeMap<Frame, Segment>>,
    room: Room,
}

#[derive(Default)]
struct Room {
    bytes: usize,
    /// Those of the relay's own disk, which must not wait for an archive that hangs.
    reads: usize,
    requests: Vec<ReplayRequest>,
}

/// The segments of one take. It begins to read whichever are asked for.
pub(super) struct TakeSegments<'a> {
    now: Time,
    pub stored: &'a Arc<StoredTake>,
    segments: &'a mut BTreeMap<Frame, Segment>,
    room: &'a mut Room,
}

impl Segments {
    pub fn of<'a>(&'a mut self, now: Time, stored: &'a Arc<StoredTake>) -> TakeSegments<'a> {
        let segments = self.by_take.entry(stored.manifest.key()).or_default();
        TakeSegments { now, stored, segments, room: &mut self.room }
    }

    pub fn requests(&mut self) -> impl Iterator<Item = ReplayRequest> {
        self.room.requests.drain(..)
    }

    pub fn is_full(&self) -> bool {
        self.room.bytes >= params().max_bytes
    }

    pub fn on_units(&mut self, key: &Key, first: Frame, units: TrackUnits) {
        let Some(segment) = self.by_take.get_mut(key).and_then(|it| it.get_mut(&first)) else {
            return;
        };
        self.room.reads -= usize::from(std::mem::take(&mut segment.is_at_disk));
        segment.units.merge(units);
        let sizes = segment.units.0.values().flatten().map(|unit| unit.header.size as usize);
        let before = std::mem::replace(&mut segment.bytes, sizes.sum());
        self.room.bytes = self.room.bytes + segment.bytes - before;
    }

    pub fn on_read(&mut self, now: Time, key: &Key, first: Frame, is_lost: bool) {
        let Some(segment) = self.by_take.get_mut(key).and_then(|it| it.get_mut(&first)) else {
            return;
        };
        let Some(sought) = segment.seeking.take() else { return };
        let lacks = |frame| segment.get(UnitId { track: Track::BASE, frame }).is_none();
        segment.retry_at = sought.iter().any(lacks).then(|| now + params().refresh_interval);
        (segment.sought, segment.is_lost) = (Some(sought), is_lost);
        self.room.reads -= usize::from(std::mem::take(&mut segment.is_at_disk));
    }

    /// Drops what has long not been used. Near the limit, it drops all that is not in use now.
    pub fn tick(&mut self, now: Time) {
        let is_tight = self.room.bytes > params().max_bytes / 2;
        let keep_for = if is_tight { TICK * 2.0 } else { params().keep_for };
        self.by_take.retain(|_, segments| {
            let is_idle =
                |_: &_, it: &mut Segment| it.seeking.is_none() && now - it.used_at > keep_for;
            self.room.bytes -=
                segments.extract_if(.., is_idle).map(|(_, it)| it.bytes).sum::<usize>();
            !segments.is_empty()
        });
    }
}

impl TakeSegments<'_> {
    /// The frames of the segment that has this one.
    pub fn range_of(&self, frame: Frame) -> Range<Frame> {
        let length = stretch_frames(&self.stored.manifest);
        let first = frame - frame % length;
        first..first.saturating_add(length)
    }

    /// The segment that has a frame. It is read, or read again, if it may lack any that is saved.
    pub fn want(&mut self, frame: Frame) -> &Segment {
        let range = self.range_of(frame);
        let (segment, room) = (self.segments.entry(range.start).or_default(), &mut *self.room);
        let has_room = room.reads < params().max_reads && room.bytes < params().max_bytes;
        let is_new_use = std::mem::replace(&mut segment.used_at, self.now) != self.now;
        if (is_new_use || segment.sought.is_none()) && has_room && segment.seeking.is_none() {
            let saved = self.stored.manifest.saved.common(&range.clone().into());
            if segment.sought.as_ref() != Some(&saved)
                || segment.retry_at.is_some_and(|at| at <= self.now)
            {
                (segment.seeking, segment.asked_at, segment.is_at_disk) =
                    (Some(saved), self.now, true);
                room.reads += 1;
                room.requests.push(ReplayRequest::Read(self.stored.clone(), range));
            }
        }
        segment
    }

    /// A unit and its ancestors, newest first, as far back as one that `is_held`.
    pub fn chain(
        &mut self,
        id: UnitId,
        is_held: impl Fn(UnitId) -> bool,
    ) -> Result<Vec<Arc<Unit>>, Lack> {
        let (mut chain, mut next, mut carrier) = (Vec::new(), Some(id), id.frame);
        while let Some(id) = next.filter(|&id| !is_held(id)) {
            if self.want(carrier).get(id).is_none() {
                carrier = id.frame;
            }
            let is_saved = self.stored.manifest.saved.contains(id.frame);
            let (now, segment) = (self.now, self.want(carrier));
            let Some(unit) = segment.get(id) else {
                let was_sought =
                    segment.sought.as_ref().is_some_and(|it| it.contains(id.frame) || !is_saved);
                let is_overdue =
                    segment.seeking.is_some() && now - segment.asked_at > params().read_patience;
                let is_lost = was_sought && segment.is_lost;
                return Err(if was_sought || is_overdue {
                    Lack::Absent { is_lost }
                } else {
                    Lack::Pending
                });
            };
            next = unit.header.parent.map(|frame| UnitId { frame, ..id });
            chain.push(unit.clone());
            if chain.len() > self.stored.manifest.take.chain_frames() as usize + 1 {
                return Err(Lack::Absent { is_lost: true });
            }
        }
        Ok(chain)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::Manifest;
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn reads_that_hang_beyond_the_disk_keep_no_other_waiting_and_are_called_out_of_reach() {
        let mut manifest = Manifest::new("hall".parse().unwrap(), sample::take());
        let length = stretch_frames(&manifest);
        manifest.saved = (0..100 * length).into();
        let (key, holders) = (manifest.key(), Vec::new());
        let stored = Arc::new(StoredTake { manifest, is_over: true, holders, is_doubtful: false });
        let mut segments = Segments::default();
        for first in (0..=params().max_reads as Frame).map(|nth| nth * length) {
            segments.of(Time(0), &stored).want(first);
            assert_eq!(segments.requests().count(), 1, "frame {first} is not read");
            segments.on_units(&key, first, TrackUnits::default());
        }
        let later = Time(1) + params().read_patience;
        let id = UnitId { track: Track::BASE, frame: 0 };
        let lack = segments.of(later, &stored).chain(id, |_| false).err();
        assert_eq!(lack, Some(Lack::Absent { is_lost: false }));
    }
}
