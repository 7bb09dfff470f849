//! The frames that two relays hold, and that the catalog has yet to confirm. Only their receipts are
//! kept, so an outage of the catalog may last for any time.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, HeldTwice, Receipt};
use panorelay_proto::unit::{Frame, Level};

#[derive(Debug, Default)]
pub(super) struct Receipts {
    /// One for each pair of homes, oldest first.
    pub held: Vec<HeldTwice>,
    /// The same frames: those with only the base, then those at each level, lowest first.
    pub by_level: [FrameSet; 4],
    /// The frames whose receipts the spool's last checkpoint has.
    pub checkpointed: FrameSet,
}

impl Receipts {
    /// The frames that await confirmation.
    pub fn frames(&self) -> FrameSet {
        self.held.iter().fold(FrameSet::default(), |all, it| all.union(&it.frames))
    }

    /// How many frames await confirmation.
    pub fn frame_count(&self) -> usize {
        self.held.iter().map(|held| held.frames.len()).sum()
    }

    /// As many parts as one message takes: the oldest, and the newest. Relays note the frames of each
    /// part as saved, so they know of all even if the camera has left before the catalog returns.
    pub fn to_commit(&self) -> Vec<HeldTwice> {
        let half = HeldTwice::MAX_PER_COMMIT / 2;
        let (oldest, rest) = self.held.split_at(half.min(self.held.len()));
        [oldest, &rest[rest.len().saturating_sub(half)..]].concat()
    }

    /// Adds frames that both `receipts` cover. Earlier receipts go, as far as these cover their frames.
    pub fn add(
        &mut self,
        frames: impl Iterator<Item = (Frame, Option<Level>)>,
        receipts: [Receipt; 2],
    ) {
        let covered = receipts[0].frames.common(&receipts[1].frames);
        let mut newest = HeldTwice { frames: FrameSet::default(), receipts };
        for (frame, level) in frames {
            newest.frames.insert(frame);
            self.by_level[level.map_or(0, |level| level.index() + 1)].insert(frame);
        }
        for older in &mut self.held {
            newest.frames.add(&older.frames.common(&covered));
            older.frames = older.frames.without(&covered);
        }
        self.held.push(newest);
        self.held.retain(|held| !held.frames.is_empty());
    }

    /// Takes a disk's newest receipt in place of those that it makes needless, whose key may be going.
    pub fn renew(&mut self, receipt: &Receipt) {
        for held in self.held.iter_mut().filter(|held| receipt.frames.covers(&held.frames)) {
            let is_same =
                |old: &&mut Receipt| (old.relay, old.disk) == (receipt.relay, receipt.disk);
            held.receipts.iter_mut().filter(is_same).for_each(|old| old.clone_from(receipt));
        }
    }

    /// Takes in that the catalog has these frames. Returns those that were awaiting that, each with its
    /// level and its holders.
    pub fn confirm(&mut self, frames: &FrameSet) -> Vec<(Frame, Option<Level>, [RelayId; 2])> {
        let mut saved = Vec::new();
        for held in &mut self.held {
            let holders = held.receipts.each_ref().map(|receipt| receipt.relay);
            for frame in held.frames.common(frames).iter() {
                let has_frame = |level: &Level| self.by_level[level.index() + 1].contains(frame);
                saved.push((frame, Level::ALL.into_iter().find(has_frame), holders));
            }
            held.frames = held.frames.without(frames);
        }
        self.held.retain(|held| !held.frames.is_empty());
        self.by_level.iter_mut().for_each(|waiting| *waiting = waiting.without(frames));
        saved
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use panorelay_proto::access::Open;
    use panorelay_proto::recording::{DiskId, Manifest};
    use panorelay_proto::sample;

    use super::*;

    fn hold(receipts: &mut Receipts, new: Range<Frame>, disks: [(u32, Range<Frame>); 2]) {
        let key = Manifest::new("hall".parse().unwrap(), sample::take()).key();
        let issue = |(relay, frames): (u32, Range<Frame>)| {
            Receipt::issue(&Open, &key, (RelayId(relay), DiskId(relay.into())), &frames.into(), 0)
        };
        receipts.add(new.map(|frame| (frame, Some(Level::Low))), disks.map(issue));
    }

    #[test]
    fn one_pair_of_receipts_is_kept_for_each_pair_of_homes_until_its_frames_are_confirmed() {
        let mut receipts = Receipts::default();
        (0..100).for_each(|it| hold(&mut receipts, it..it + 1, [(1, 0..it + 1), (2, 0..it + 1)]));
        hold(&mut receipts, 100..200, [(2, 0..200), (3, 90..200)]);
        let frames: Vec<_> = receipts.held.iter().map(|held| held.frames.clone()).collect();
        assert_eq!(frames, [(0..90).into(), (90..200).into()]);

        let [first, second] = [[1, 2], [2, 3]].map(|pair| pair.map(RelayId));
        let (some, low) = (FrameSet::from(89..91), Some(Level::Low));
        assert_eq!(receipts.confirm(&some), [(89, low, first), (90, low, second)]);
        assert_eq!(receipts.confirm(&some), []);
        assert_eq!(receipts.confirm(&(0..1000).into()).len(), 198);
        assert!(receipts.held.is_empty());
    }
}
