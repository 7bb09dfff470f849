//! A tiler that decodes a stream beside its live tiler, in order to take over at once.
//!
//! A standby has no loan, and its own log has nothing to record. Its lender *promotes* it with the picture at which
//! the live tiler has stopped. It *takes over* there, or at its own present if that is later, and says where. Any
//! pictures in between become a backlog.

use std::time::Instant;

use super::super::share::Share;
use super::State;
use super::shares::{Loan, ReaderId, Standing};
use crate::input::push::decoded_s;

impl State {
    /// Has a standby read the reserved stream from its newest keyframe on. None until there is one.
    pub fn lend_standby(&mut self) -> Option<(ReaderId, Share)> {
        self.lent.live_from_s?;
        let key_s = decoded_s(self.segments.last_key()?.shown) - self.half_frame_s();
        let pictures_s = key_s.max(self.erased_s)..f64::MAX;
        let (setup, container) = (self.setup, self.container?);
        let reader = self.read(&pictures_s);
        self.lent.standbys.insert(reader);
        let (resumes_s, after) = (None, None);
        Some((reader, Share { setup, container, pictures_s, resumes_s, after, is_standby: true }))
    }

    /// Lends the live stream to a standby, and returns the earliest picture that it may show. None if it has been
    /// let go, or the stream is no longer reserved.
    pub fn promote(&mut self, now: Instant, reader: ReaderId) -> Option<f64> {
        let from_s = self.next_live_s(now)?;
        self.lent.standbys.take(&reader)?;
        // Its first take is no sign that earlier pictures cannot be decoded.
        self.settle(from_s..from_s);
        self.lent.loans.insert(reader, Loan { pictures_s: from_s..f64::MAX, is_own: false });
        self.lent.live = Some(reader);
        self.lent.live_from_s = Some(from_s);
        self.lent.promoted = Some(reader);
        Some(from_s)
    }

    /// Takes back the pictures that a promoted standby had passed when it took over.
    pub(super) fn note_takeover(&mut self, reader: ReaderId, from_s: f64) {
        self.lent.promoted.take_if(|it| *it == reader);
        if let Some(Loan { pictures_s, .. }) = self.lent.loans.get_mut(&reader) {
            pictures_s.start = from_s.clamp(pictures_s.start, pictures_s.end);
        }
    }

    /// Begins a standby's share.
    pub(super) fn stand_by(&mut self) {
        self.borrowed.standing = Some(Standing::By);
        self.settle(f64::MIN..f64::MAX);
    }

    /// Notes that its lender has promoted it, with the earliest picture that it may show.
    pub fn note_promotion(&mut self, from_s: f64) {
        if self.borrowed.standing == Some(Standing::By) {
            self.borrowed.standing = Some(Standing::Promoted(from_s));
        }
    }

    /// Whether it is a standby that has not taken over.
    pub fn is_standing_by(&self) -> bool {
        matches!(self.borrowed.standing, Some(Standing::By | Standing::Promoted(_)))
    }

    /// Makes all that follows the played pictures its share, if it is promoted and has played far enough.
    pub fn take_over(&mut self) -> bool {
        let Some(Standing::Promoted(from_s)) = self.borrowed.standing else { return false };
        // Two tilers' frames may lie up to half a frame apart.
        let is_due = |played_s: &f64| played_s + self.half_frame_s() > from_s;
        let Some(played_s) = self.borrowed.played_s.filter(is_due) else { return false };
        self.borrowed.standing = Some(Standing::TookOver(played_s));
        self.coverage.settled = Some(Vec::from_iter(self.borrowed.until_s.map(|it| it..f64::MAX)));
        self.settle(f64::MIN..played_s);
        true
    }
}
