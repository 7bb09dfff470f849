//! What a tiler has made of a share that another log has lent to it.

use panorelay_proto::unit::TakeId;

use super::super::share::{Progress, Receipt, Share};
use super::shares::Standing;
use super::{State, times_of};

impl State {
    /// Begins a share, which is all that this log has to record.
    pub fn borrow(&mut self, share: &Share) {
        self.begin(share.container);
        self.talk.borrow();
        self.talk.from_s = share.resumes_s;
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

    /// Notes that relays have saved a take's frames up to a time, but for any that were given up.
    pub fn note_saved(&mut self, take: TakeId, until_s: f64) {
        let given_up_s = self.borrowed.given_up_s.get(&take).copied().unwrap_or(f64::MAX);
        self.borrowed.has_hole |= until_s - self.half_frame_s() > given_up_s;
        self.borrowed.saved_s.insert(take, until_s.min(given_up_s));
        self.borrowed.reported.remove(&take);
    }

    /// Notes that a take's frame at this time will never be saved.
    pub fn note_given_up(&mut self, take: TakeId, from_s: f64) {
        let first_s = self.borrowed.given_up_s.entry(take).or_insert(from_s);
        *first_s = first_s.min(from_s);
    }

    /// Whether a take goes on behind frames that it has given up. Its lender hears of none of that, and would keep
    /// all of it until it has the share back.
    pub fn has_hole(&self) -> bool {
        self.borrowed.has_hole
    }

    /// The numbers of its takes, and those from which its backlogs are numbered.
    pub fn takes(&self) -> Vec<TakeId> {
        let stretches = self.coverage.stretches.values();
        let numbers = stretches.map(|it| TakeId(it.take.id.0 + it.skipped_numbers));
        numbers.chain([self.setup.first_take]).collect()
    }

    /// What its lender has yet to hear. A backlog is recorded from its folder, and its tiler says when it
    /// `is_backlog_saved`.
    pub fn receipt(&mut self, is_backlog_saved: bool) -> Receipt {
        let took_over_s = match self.borrowed.standing {
            None => None,
            Some(Standing::TookOver(from_s)) => Some(from_s),
            Some(Standing::By | Standing::Promoted(_)) => {
                return Receipt { decoded_s: self.borrowed.played_s, ..Receipt::default() };
            }
        };
        // The last frames of a share that breaks off stand in for pictures that have not come. Any picture that
        // is shown before the newest is decoded has.
        let is_broken_off = self.has_ended && !self.borrowed.is_whole;
        let received_s =
            self.borrowed.cut_s.or(is_broken_off.then(|| self.newest_s())).unwrap_or(f64::MAX);
        let mut takes = Vec::new();
        for (id, stretch) in &self.coverage.stretches {
            if self.borrowed.reported.insert(*id) {
                let saved_s =
                    self.borrowed.saved_s.get(id).map_or(f64::MIN, |it| it.min(received_s));
                takes.push(Progress::new(stretch, saved_s.max(stretch.from_s)));
            }
        }
        let is_whole = self.borrowed.is_whole && self.wanted_until.is_none();
        Receipt {
            stream: self.setup.stream,
            takes,
            talk: Default::default(),
            took_over_s,
            played_s: self.borrowed.played_s,
            decoded_s: self.borrowed.played_s,
            is_saved: is_whole && (is_backlog_saved || self.is_saved()),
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
