//! A tiler of one share, with its link and its spool.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use panorelay_proto::recording::StreamId;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;

use super::super::files::Stretch;
use super::super::share::{Progress, Receipt, Record, Share};
use super::super::state::ReaderId;
use super::machine::{Decoder, FPS, Machine, Picture, time_s};

pub struct Tiler {
    pub log: Machine,
    share: Share,
    pub is_live: bool,
    /// Its loan at the front, while their link lasts, and whether it has been sent the end of that.
    pub loan: Option<ReaderId>,
    pub has_told_end: bool,
    pub is_sent: bool,
    /// What is on its way in either direction.
    pub records: VecDeque<Record>,
    pub receipts: VecDeque<Receipt>,
    /// None once it has read all of its log, or has crashed.
    reader: Option<ReaderId>,
    decoder: Decoder,
    decoded: BTreeSet<Picture>,
    take: TakeId,
    /// The frames that are only in memory, and those in the spool, oldest first.
    in_memory: VecDeque<Picture>,
    spool: VecDeque<Picture>,
    /// Whether it fills the end of a share that breaks off with stills, and the frames that are such.
    pub makes_stills: bool,
    stills: BTreeSet<Picture>,
    /// Whether it has heard that its call has ended.
    is_cut_short: bool,
    /// The first frame that it has given up.
    given_up: Option<Picture>,
}

impl Tiler {
    pub fn new(loan: ReaderId, share: Share, is_live: bool, take: TakeId) -> Self {
        let mut log = Machine::new(share.setup);
        log.state.borrow(&share);
        log.state.reserve(false);
        Self {
            reader: is_live.then(|| log.state.read_all()),
            log,
            has_told_end: !is_live && share.pictures_s.end < f64::MAX,
            share,
            is_live,
            loan: Some(loan),
            is_sent: false,
            records: VecDeque::new(),
            receipts: VecDeque::new(),
            decoder: Decoder::default(),
            decoded: BTreeSet::new(),
            take,
            in_memory: VecDeque::new(),
            spool: VecDeque::new(),
            makes_stills: false,
            stills: BTreeSet::new(),
            is_cut_short: false,
            given_up: None,
        }
    }

    pub fn stream(&self) -> StreamId {
        self.share.setup.stream.unwrap()
    }

    /// The first number of the takes that it makes of a backlog.
    pub fn backlog_number(&self) -> u64 {
        let after = self.share.after.clone().map(Progress::into_stretch);
        after.map_or(self.share.setup.first_take.0, |it| it.take.id.0 + it.skipped_numbers)
    }

    /// Takes in so many records. Its stream ends with the link.
    pub fn receive(&mut self, now: Instant, count: usize) {
        let was_open = !self.log.state.has_ended;
        for _ in 0..count {
            match self.records.pop_front() {
                Some(Record::Piece(timed, _)) => assert!(self.log.push(now, timed)),
                Some(Record::EndsAt(picture_s)) => self.log.state.end_share_at(picture_s),
                Some(Record::Promotion(picture_s, _)) => self.log.state.note_promotion(picture_s),
                Some(Record::Whole) => {
                    self.log.state.note_whole();
                    self.log.state.has_ended = true;
                }
                Some(Record::Talk(_)) => unreachable!("nobody talks"),
                None => self.log.state.has_ended |= self.loan.is_none(),
            }
        }
        self.log.write();
        if was_open && self.log.state.has_ended && !self.is_live && self.log.state.is_whole() {
            self.spool.extend(self.log.recoverable().1);
        }
    }

    /// Decodes so many pieces, and returns the pictures that it shows live.
    pub fn play(&mut self, count: usize) -> Vec<Picture> {
        let Some(reader) = self.reader else { return Vec::new() };
        let mut has_ended = false;
        for _ in 0..count {
            match self.log.read(reader) {
                Some(Some(timed)) => self.decoded.extend(self.decoder.decode(&timed.piece)),
                next => has_ended = next.is_some(),
            }
        }
        let until_s = self.log.state.share_end_s().map_or(f64::MAX, |it| it.0);
        // A decoder holds its newest pictures back, since earlier ones may still come. A link that breaks may
        // have lost one of those.
        let is_broken_off = has_ended && !self.log.state.is_whole();
        let held = if has_ended && (!is_broken_off || self.makes_stills) { 0 } else { 2 };
        let due = self.decoded.len().saturating_sub(held);
        let pictures = std::iter::from_fn(|| self.decoded.pop_first()).take(due);
        let own_s = self.share.pictures_s.start..until_s;
        let mut shown = Vec::from_iter(pictures.filter(|it| own_s.contains(&time_s(*it))));
        shown.retain(|&picture| {
            let is_dropped = self.log.state.is_standing_by() && !self.log.state.take_over();
            if is_dropped {
                self.log.state.note_played(time_s(picture) + 0.5 / FPS);
            } else {
                self.encode(picture);
            }
            !is_dropped
        });
        // Sound outlasts the last picture.
        if let Some(still) =
            shown.last().map(|it| it + 1).filter(|_| is_broken_off && self.makes_stills)
        {
            self.stills.insert(still);
            self.encode(still);
        }
        if has_ended && self.log.state.is_standing_by() {
            self.reader = None;
        } else if has_ended {
            self.log.state.note_played_out();
            self.reader = None;
        }
        shown
    }

    pub fn encode(&mut self, picture: Picture) {
        let from_s = time_s(picture);
        self.log.state.note_encoded(Stretch {
            take: Take { id: self.take, fps: FPS, ..panorelay_proto::sample::take() },
            lineage_seed: [0; 32],
            shift_s: 0.0,
            skipped_numbers: 0,
            from_s,
            kept_s: from_s,
            encoded_s: from_s + 1.0 / FPS,
        });
        self.log.state.note_played(from_s + 0.5 / FPS);
        self.in_memory.push_back(picture);
    }

    /// Puts so many frames in its spool.
    pub fn keep(&mut self, count: usize) {
        for picture in self.in_memory.drain(..count.min(self.in_memory.len())) {
            self.log.state.note_kept(self.take, time_s(picture) + 1.0 / FPS);
            self.spool.push_back(picture);
        }
        self.log.write();
    }

    /// Gives up the frames that are only in memory, since its spool is full. False if there are none.
    pub fn give_up(&mut self) -> bool {
        let has_any = !self.in_memory.is_empty();
        self.given_up = self.given_up.or(self.in_memory.front().copied());
        for picture in self.in_memory.drain(..) {
            self.log.state.note_kept(self.take, time_s(picture) + 1.0 / FPS);
            self.log.state.note_given_up(self.take, time_s(picture));
        }
        has_any
    }

    /// Plays only what has come by now, since its call has ended.
    pub fn cut_short(&mut self) {
        self.log.state.end_now();
        self.is_cut_short = true;
    }

    /// Has relays save so many, and returns the pictures among those.
    pub fn save(&mut self, count: usize) -> Vec<Picture> {
        let mut saved = Vec::from_iter(self.spool.drain(..count.min(self.spool.len())));
        if let Some(&last) = saved.last().filter(|_| self.is_live && self.loan.is_some()) {
            self.log.state.note_saved(self.take, time_s(last) + 1.0 / FPS);
            let has_hole = self.given_up.is_some_and(|it| it < last);
            assert_eq!(self.log.state.has_hole(), has_hole, "with picture {last} saved");
        }
        saved.retain(|it| !self.stills.contains(it));
        saved
    }

    /// Whether it has nothing more to do.
    pub fn is_done(&self) -> bool {
        let is_played = self.log.state.has_ended && self.reader.is_none();
        is_played && self.in_memory.is_empty() && self.spool.is_empty()
    }

    /// Whether it ends its link without a final receipt: it has stood by in vain, or cannot save all of its share.
    pub fn hangs_up(&self) -> bool {
        let is_short = self.is_cut_short || self.given_up.is_some();
        let has_said_all = is_short && self.receipts.is_empty();
        let has_hole = self.log.state.has_hole();
        assert!(!has_hole || self.given_up.is_some(), "a hole has no cause");
        has_hole || self.is_done() && (self.log.state.is_standing_by() || has_said_all)
    }

    /// Sends its front a receipt.
    pub fn report(&mut self) {
        let is_backlog_saved = !self.is_live && self.is_done() && self.log.state.is_whole();
        self.receipts.push_back(self.log.state.receipt(is_backlog_saved));
    }

    /// Loses its memory, and records what its disk has.
    pub fn restart(&mut self) {
        self.log.write();
        self.spool.extend(self.log.recoverable().1);
        self.in_memory.clear();
        self.records.clear();
        self.reader = None;
        self.log.state.has_ended = true;
    }
}
