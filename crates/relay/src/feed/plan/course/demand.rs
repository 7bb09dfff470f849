//! The bytes that one viewer would need of one track, slot by slot.
//!
//! They are exact for the frames that the relay has. Later ones have the track's usual size, and its
//! next keyframe is expected after the same interval as the last.

use glam::Vec4;
use panorelay_proto::unit::{Frame, Track, UnitId};

use super::slots::{SLOTS, Series, Slots};
use crate::feed::plan::Situation;

/// The share of a track's predicted bytes that later frames depend on.
const REFERENCE_SHARE: f32 = 0.7;
/// Predicted frames are taken to have at least this share of a track's bitrate.
const LEAST_PREDICTED_SHARE: f32 = 0.3;
/// A keyframe that is overdue is expected no sooner than so many frames from now.
const OVERDUE_FRAMES: Frame = 4;
/// Keyframes are taken to be at least so many frames apart.
const LEAST_INTERVAL: Frame = 8;
/// About what a unit takes of a packet beside its own bytes. Those of a plain tile have hardly more.
const HEADER_BYTES: f32 = 10.0;
/// In so many of the last slots, only a share of a keyframe counts.
const SHARED_SLOTS: usize = 2;
/// The most frames whose sizes are looked up.
const KNOWN_FRAMES: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Demand {
    /// What it lacks of each slot's own frames.
    pub frames: Series,
    /// What it lacks of their ancestors, if it has none of the slots before.
    pub chain: Series,
}

/// When a track's next keyframe is expected.
pub fn next_keyframe(track: Track, it: &Situation<'_>) -> Frame {
    let ([_, next], end) = (it.cache.keyframes(track), it.cache.end_of(track));
    if next >= end { next } else { end.saturating_add((end - next).max(OVERDUE_FRAMES)) }
}

impl Demand {
    pub fn of(track: Track, slots: &Slots, it: &Situation<'_>) -> Self {
        let (mut demand, first) = (Self::default(), slots.all().start);
        let end = it.cache.end_of(track).clamp(first, first.saturating_add(KNOWN_FRAMES as Frame));
        let newest_chain = demand.add_known(track, end, slots, it);
        demand.add_expected(track, end, newest_chain, slots, it);
        demand.add_pending(track, slots, it);
        demand
    }

    /// Adds what was lost or only begun. Every frame up to the next keyframe is taken to need it.
    fn add_pending(&mut self, track: Track, slots: &Slots, it: &Situation<'_>) {
        for run in it.history.pending(track) {
            let (frame, last) = (run.unit.frame, it.cache.keyframes(track)[0]);
            let needed_until = if frame < last { last } else { next_keyframe(track, it) };
            for slot in 0..SLOTS {
                if slots.frames(slot).contains(&frame) {
                    self.frames[slot] += run.len as f32;
                } else if (frame..needed_until).contains(&slots.frames(slot).start) {
                    self.chain[slot] += run.len as f32;
                }
            }
        }
    }

    /// Adds the frames before `end`, and returns what the viewer lacks of the last one's chain.
    fn add_known(&mut self, track: Track, end: Frame, slots: &Slots, it: &Situation<'_>) -> f32 {
        let first = slots.all().start;
        let sent = it.history.window(track, first);
        let lacking = |frame| it.history.unsent_bytes(UnitId { track, frame }, it.cache);
        let (mut chains, mut slot, mut walked) = ([0; KNOWN_FRAMES], 0, (Frame::MAX, 0));
        for frame in first..end.min(slots.all().end) {
            let place = (frame - first) as usize;
            slot += usize::from(frame >= slots.frames(slot).end);
            if sent >> place & 1 == 1 {
                continue;
            }
            let Some(step) = it.cache.step(UnitId { track, frame }) else { continue };
            let ancestors = match step.parent {
                None => 0,
                Some(parent) if parent >= first => chains[(parent - first) as usize],
                Some(parent) => {
                    if walked.0 != parent {
                        walked = (parent, lacking(parent));
                    }
                    walked.1
                }
            };
            chains[place] = ancestors + step.size;
            self.frames[slot] += step.size as f32 + HEADER_BYTES;
            if frame == slots.frames(slot).start {
                self.chain[slot] = ancestors as f32;
            }
        }
        match (end - first) as usize {
            0 => lacking(it.cache.end_of(track).saturating_sub(1)) as f32,
            known => chains[known - 1] as f32,
        }
    }

    /// Adds the frames from `end` on, whose ancestors so far have `chain` bytes.
    fn add_expected(
        &mut self,
        track: Track,
        end: Frame,
        chain: f32,
        slots: &Slots,
        it: &Situation<'_>,
    ) {
        let [last, usual] = it.cache.keyframes(track);
        let (next, interval) = (next_keyframe(track, it), (usual - last).max(LEAST_INTERVAL));
        let keyframe = it.cache.keyframe_bytes(track) as f32;
        let mean = it.cache.catalog().track(track).bitrate.0 as f32 / 8.0 * slots.frame_s;
        let predicted =
            (mean - keyframe / interval as f32).max(mean * LEAST_PREDICTED_SHARE) + HEADER_BYTES;
        // A keyframe also serves frames beyond the last slot, which would pay their share of it.
        let share = (slots.all().end.saturating_sub(next) as f32 / interval as f32).min(1.0);
        let mut counted = [keyframe; SLOTS];
        counted[SLOTS - SHARED_SLOTS..].fill(keyframe * share);
        let [end, next, after] =
            [end, next, next.saturating_add(interval)].map(|it| Vec4::splat(slots.offset(it)));
        let only = |condition, bytes| Vec4::select(condition, bytes, Vec4::ZERO);
        // Four slots at a time, and without branches: no processor predicts where a keyframe falls.
        for first in (0..SLOTS).step_by(4) {
            let four = |series: &[f32]| Vec4::from_slice(&series[first..]);
            let (from, until) = (four(&slots.offsets), four(&slots.offsets[1..]));
            let (counted, is_expected) = (four(&counted), until.cmpgt(end));
            let beyond = (until - from.max(after)).max(Vec4::ZERO);
            let frames = four(&self.frames)
                + predicted * (until - from.max(end))
                + only(from.cmple(next) & next.cmplt(until), counted)
                + keyframe * beyond / interval as f32;
            Vec4::select(is_expected, frames, four(&self.frames))
                .write_to_slice(&mut self.frames[first..]);

            let growth = |since: Vec4| REFERENCE_SHARE * predicted * (from - since);
            let is_before = end.cmple(from) & from.cmplt(next);
            let before = Vec4::select(is_before, chain + growth(end), four(&self.chain));
            Vec4::select(is_expected & from.cmpgt(next), counted + growth(next), before)
                .write_to_slice(&mut self.chain[first..]);
        }
    }
}
