//! What a log knows of the shares that it has lent, and of the one that it has been lent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use panorelay_proto::unit::TakeId;

/// A tiler numbers the rest of its take just above that, even after a crash. Backlogs keep this far above it.
pub const REST_NUMBERS: u64 = 8;

/// The number of a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReaderId(pub(super) u64);

/// A share that a tiler has.
pub struct Loan {
    pub pictures_s: Range<f64>,
    /// Whether the tiler is in this process, so that its takes are this log's own.
    pub is_own: bool,
}

/// The loans of a log, each known by its reader.
#[derive(Default)]
pub struct Lent {
    pub loans: BTreeMap<ReaderId, Loan>,
    /// Whether the stream is read even while nobody has a loan.
    pub is_lender: bool,
    /// The newest live one.
    pub live: Option<ReaderId>,
    /// The readers of standbys, and the one that has been promoted and has not said where it has taken over.
    pub standbys: BTreeSet<ReaderId>,
    pub promoted: Option<ReaderId>,
    /// From where on the stream is reserved for the next live tiler, while it may need one.
    pub live_from_s: Option<f64>,
    /// The newest backlog and the take that it follows, until a tiler has accepted it.
    pub unnumbered: Option<(ReaderId, Option<TakeId>)>,
    /// When each picture is shown that was dropped before it was covered, since no disk took it.
    pub dropped: Vec<i64>,
}

impl Lent {
    /// Ends all loans. The stream begins anew at a picture.
    pub fn erase(&mut self, from_s: f64) {
        self.loans.clear();
        self.standbys.clear();
        self.promoted = None;
        self.dropped.clear();
        self.live_from_s = self.live_from_s.and(Some(from_s));
    }
}

/// How far a standby has come.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    By,
    /// With the earliest picture that it may show.
    Promoted(f64),
    /// With the first that it does.
    TookOver(f64),
}

/// How a log's own takes stand.
#[derive(Default)]
pub struct Borrowed {
    /// None unless it has begun as a standby.
    pub standing: Option<Standing>,
    /// Where its share ends, once that is known.
    pub until_s: Option<f64>,
    /// Whether all of the share has come.
    pub is_whole: bool,
    /// The newest picture's time when its call was ended before that.
    pub cut_s: Option<f64>,
    pub played_s: Option<f64>,
    /// Whether its newest decoder has given its last frame.
    pub is_played_out: bool,
    /// Where each take's saved frames end.
    pub saved_s: BTreeMap<TakeId, f64>,
    /// Where each take's first frame is that has been given up. No later one counts as saved.
    pub given_up_s: BTreeMap<TakeId, f64>,
    /// Whether a later one has been saved all the same.
    pub has_hole: bool,
    /// The takes of which the lender knows all that.
    pub reported: BTreeSet<TakeId>,
}
