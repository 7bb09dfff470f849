//! The frames that a camera keeps: those that are unsaved, and those that their chains need.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::quantity::{Span, Time};
use crate::recording::intake::Intake;
use crate::recording::{FrameSet, RecordedFrame, Unfinished};
use crate::take::Take;
use crate::unit::{Frame, Unit};

/// The longest that a camera keeps an unsaved frame.
pub const MAX_UNSAVED: Span = Span::ms(60_000);
/// The most that it keeps: a little more than that long at 60 Mbit/s.
pub const MAX_UNSAVED_BYTES: usize = 512 << 20;

#[derive(Debug)]
struct Kept {
    whole: RecordedFrame,
    captured: Time,
    /// For each unit, the keyframe that starts its chain; and the oldest of those.
    roots: Vec<Frame>,
    needs_from: Frame,
    /// For each unit, when it was last given to the ingest.
    sent: Vec<Time>,
}

#[derive(Debug)]
pub(super) struct Spool {
    intake: Intake,
    kept: BTreeMap<Frame, Kept>,
    bytes: usize,
    /// Every whole frame so far, and those of them that are neither saved nor given up.
    captured: FrameSet,
    unsaved: FrameSet,
}

impl Spool {
    pub fn new(take: &Take) -> Self {
        let (kept, captured, unsaved) = Default::default();
        Self { intake: Intake::new(take), kept, bytes: 0, captured, unsaved }
    }

    /// One more than the newest frame.
    pub fn end(&self) -> Frame {
        self.captured.end()
    }

    pub fn oldest_kept(&self) -> Frame {
        self.kept.keys().next().copied().unwrap_or(self.end())
    }

    pub fn oldest_unsaved(&self) -> Option<Frame> {
        self.unsaved.first()
    }

    /// The age of the oldest unsaved frame.
    pub fn lag(&self, now: Time) -> Span {
        self.oldest_unsaved().map_or(Span::ZERO, |oldest| now - self.kept[&oldest].captured)
    }

    /// Takes in a unit that is being sent now. Each track's come in order.
    pub fn push(&mut self, now: Time, unit: &Arc<Unit>) {
        let is_new = unit.header.frame >= self.end();
        let Some(whole) = is_new.then(|| self.intake.insert(Arc::clone(unit))).flatten() else {
            return;
        };
        // A chain that leads out of what is kept is taken to need the take from its start.
        let root = |(place, unit): (usize, &Arc<Unit>)| match unit.header.parent {
            None => whole.frame,
            Some(parent) => self.kept.get(&parent).map_or(0, |kept| kept.roots[place]),
        };
        let roots: Vec<_> = whole.units.iter().enumerate().map(root).collect();
        let needs_from = roots.iter().copied().min().unwrap_or_default();
        let (frame, sent) = (whole.frame, vec![now; roots.len()]);
        self.intake.remove_below(frame);
        self.bytes += whole.bytes();
        self.kept.insert(frame, Kept { whole, captured: now, roots, needs_from, sent });
        self.captured.insert(frame);
        self.unsaved.insert(frame);
    }

    /// The promise itself. Given the frames that two relays have both synced, returns those that
    /// are saved by it: they, and every frame back to the oldest keyframe of their chains.
    pub fn settle(&mut self, synced_twice: &FrameSet) -> FrameSet {
        let lacking = self.captured.without(synced_twice);
        let has_chains = |&frame: &Frame| {
            lacking.next_from(self.kept[&frame].needs_from).is_none_or(|lacks| lacks > frame)
        };
        let saved = self.unsaved.common(synced_twice).iter().filter(has_chains).collect();
        self.unsaved = self.unsaved.without(&saved);
        // Frames to come need no more than the newest does.
        let waiting = self.kept.range(self.oldest_unsaved().unwrap_or(self.end().max(1) - 1)..);
        self.drop_below(waiting.map(|(_, kept)| kept.needs_from).min().unwrap_or_default());
        saved
    }

    /// Where to cut, if it is over its limit: after the older half. Giving up frame by frame would
    /// spend a thin uplink on frames about to be dropped, and leave no chain whole.
    pub fn overflow(&self, now: Time) -> Option<Frame> {
        let oldest = self.oldest_unsaved()?;
        let over = self.lag(now) > MAX_UNSAVED || self.bytes > MAX_UNSAVED_BYTES;
        over.then(|| oldest + (self.end() - oldest).div_ceil(2))
    }

    /// Drops the frames below `cut`. Returns the unsaved frames that can now never be saved.
    pub fn give_up(&mut self, cut: Frame) -> FrameSet {
        let doomed =
            self.unsaved.iter().filter(|frame| self.kept[frame].needs_from < cut).collect();
        self.unsaved = self.unsaved.without(&doomed);
        self.drop_below(cut);
        doomed
    }

    /// The units of `frames` that are not among `unfinished` and were last sent before `sent_before`,
    /// oldest first, up to about `room_bytes`. They count as sent now.
    pub fn resend(
        &mut self,
        now: Time,
        (frames, unfinished): (&FrameSet, &[Unfinished]),
        sent_before: Time,
        mut room_bytes: usize,
    ) -> Vec<Arc<Unit>> {
        let mut units = Vec::new();
        for frame in frames.iter() {
            let Some(kept) = self.kept.get_mut(&frame) else { continue };
            let begun = unfinished.iter().find(|begun| begun.frame == frame);
            for (place, (unit, sent)) in kept.whole.units.iter().zip(&mut kept.sent).enumerate() {
                if room_bytes == 0 {
                    return units;
                }
                if *sent <= sent_before && !begun.is_some_and(|begun| begun.has(place)) {
                    *sent = now;
                    room_bytes = room_bytes.saturating_sub(unit.header.size as usize);
                    units.push(Arc::clone(unit));
                }
            }
        }
        units
    }

    fn drop_below(&mut self, floor: Frame) {
        while let Some(oldest) = self.kept.first_entry().filter(|kept| *kept.key() < floor) {
            self.bytes -= oldest.remove().whole.bytes();
        }
    }
}
