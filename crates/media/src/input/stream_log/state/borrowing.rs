//! What a tiler has made of a share that another log has lent to it.

use panorelay_proto::unit::TakeId;

use super::super::share::{Progress, Receipt, Share};
use super::shares::Standing;
use super::{State, times_of};

impl State {
    /// Begins a share, which is all that this log has to record.
    pub fn borrow(&mut self, share: &Share) {
        self.begin(share.container);
        if share.is_standby {
            self.stand_by();
        } else if share.pictures_s.start > f64::MIN {
            self.settle(f64::MIN..share.pictures_s.start);
        }
        if let Some(after) = share.after.clone().map(Progress::into_stretch) {
            self.borrowed.reported.insert(after.take.id);
            self.note_take(after);
        }
        if share.pictures_s.end < f64::MAX {
            self.end_share_at(share.pictures_s.end);
        }
    }

    /// Notes that the pictures from this one on are another tiler's.
    pub fn end_share_at(&mut self, picture_s: f64) {
        self.borrowed.until_s = Some(picture_s);
        self.settle(picture_s..f64::MAX);
    }

    /// The first picture that is another tiler's, and the time of its frame.
    pub fn share_end_s(&self) -> Option<(f64, f64)> {
        self.borrowed.until_s.map(|it| (it, it + self.half_frame_s()))
    }

    /// Notes that nothing of the share is missing.
    pub fn note_whole(&mut self) {
        self.borrowed.is_whole = true;
    }

    pub fn is_whole(&self) -> bool {
        self.borrowed.is_whole
    }

    /// Notes that the pictures before this time have been given to an encoder.
    pub fn note_played(&mut self, until_s: f64) {
        self.borrowed.played_s = Some(self.borrowed.played_s.map_or(until_s, |it| it.max(until_s)));
    }

    /// Notes that the newest decoder has given its last frame.
    pub fn note_played_out(&mut self) {
        self.borrowed.is_played_out = true;
    }

    /// Notes that a take's frames up to a time are saved.
    pub fn note_saved(&mut self, take: TakeId, until_s: f64) {
        self.borrowed.saved_s.insert(take, until_s);
        self.borrowed.reported.remove(&take);
    }

    /// The numbers of its takes, and of the take that it would have without any.
    pub fn takes(&self) -> Vec<TakeId> {
        self.coverage.stretches.keys().copied().chain([self.setup.first_take]).collect()
    }

    /// What its lender has yet to hear. With `is_spool_clear`, its takes and what they had left are all saved.
    pub fn receipt(&mut self, is_spool_clear: bool) -> Receipt {
        let took_over_s = match self.borrowed.standing {
            None => None,
            Some(Standing::TookOver(from_s)) => Some(from_s),
            Some(Standing::By | Standing::Promoted(_)) => return Receipt::default(),
        };
        let mut takes = Vec::new();
        for (id, stretch) in &self.coverage.stretches {
            if self.borrowed.reported.insert(*id) {
                let saved_s = self.borrowed.saved_s.get(id).copied();
                takes.push(Progress::new(stretch, saved_s.unwrap_or(stretch.from_s)));
            }
        }
        let is_whole = self.borrowed.is_whole && self.wanted_until.is_none();
        // Any picture that is shown before the newest is decoded has come.
        let received_s = if is_whole { f64::MAX } else { self.newest_s() - self.half_frame_s() };
        let is_settled = is_spool_clear || (is_whole && self.is_saved());
        Receipt {
            stream: self.setup.stream,
            takes,
            took_over_s,
            played_s: self.borrowed.played_s,
            settled_s: is_settled.then_some(received_s),
            is_cut_short: self.wanted_until.is_some(),
        }
    }

    /// Whether every frame that the share will give is saved.
    fn is_saved(&self) -> bool {
        let mut stretches = self.coverage.stretches.iter();
        let is_confirmed =
            stretches.all(|(id, it)| self.borrowed.saved_s.get(id) >= Some(&it.encoded_s));
        // An overtaken take may still be working through its pictures.
        let starts_s = self.coverage.stretches.values().map(|it| it.from_s);
        let last_s = starts_s.fold(f64::MIN, f64::max);
        let is_unplayed = |gap: &super::Gap| {
            let is_between = gap.after.is_some() && gap.pictures_s.end <= last_s;
            is_between && self.segments.has_picture(&times_of(&gap.pictures_s))
        };
        self.borrowed.is_played_out && is_confirmed && !self.coverage.gaps().iter().any(is_unplayed)
    }
}
