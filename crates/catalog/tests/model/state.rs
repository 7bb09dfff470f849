//! The model's state, and the promises that each state must keep. A set of frames or writers is a bit mask.

pub const MAX_RELAYS: usize = 4;

/// Saved frames, and the frames that each relay is listed for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Progress {
    pub saved: u8,
    pub copies: [u8; MAX_RELAYS],
}

impl Progress {
    pub fn merge(&mut self, other: Self) {
        self.saved |= other.saved;
        self.copies = std::array::from_fn(|relay| self.copies[relay] | other.copies[relay]);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub exists: bool,
    pub progress: Progress,
    pub writers: u8,
    pub deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum DiskState {
    #[default]
    Open,
    Closed,
    /// It has been told that it may go.
    Drained,
    /// It was lost, or switched off for good after a drain.
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub frames: u8,
    /// The frames that it has given receipts for, which a camera can show at any later time.
    pub receipts: u8,
    pub state: DiskState,
    pub owes_report: bool,
}

/// A process that commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    /// Its progress key in the store, and what it has in memory.
    pub stored: Progress,
    pub memory: Progress,
    pub is_attached: bool,
    /// Whether its progress key has another revision than it believes.
    pub is_stale: bool,
}

/// A transaction on its way. It is taken out of the state once a revision that it compares has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    /// The writer whose progress key it compares.
    pub writer: Option<u8>,
    /// Whether that writer sent it, and still waits for the reply.
    pub is_awaited: bool,
    pub record: Option<Record>,
    /// Whether it compares the record's absence, which can come true again.
    pub creates: bool,
    pub progress: Option<Progress>,
    pub confirms: u8,
    /// Whether it compares the revisions of a lost store, which the new one may come to have.
    pub is_of_lost_store: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub disks: [Disk; MAX_RELAYS],
    pub writers: [Writer; 2],
    pub requests: [Option<Request>; 2],
    pub record: Record,
    pub is_rebuilding: bool,
    pub archived: u8,
    pub archive_has_tombstone: bool,
    // No relay knows the rest.
    pub confirmed: u8,
    pub was_deleted: bool,
    pub store_was_lost: bool,
    /// How many disks have been lost or rolled back. Two stands for any more.
    pub disk_faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// A read would succeed without a confirmed frame. No number of disk faults excuses that.
    ShortRead,
    /// A read would not say that a deleted take is deleted.
    Undeleted,
    /// After at most one disk fault, a frame that was confirmed or held twice is nowhere.
    LostFrame,
    /// After at most one disk fault, no disk that is listed for a confirmed frame has it.
    Unreadable,
}

/// The frames in at least one, and in at least two, of some sets.
pub fn once_and_twice(sets: impl IntoIterator<Item = u8>) -> (u8, u8) {
    sets.into_iter().fold((0, 0), |(once, twice), set| (once | set, twice | once & set))
}

impl State {
    /// The record's progress with that of its writers, as one transaction reads it.
    pub fn lookup(&self) -> Progress {
        let mut progress = self.record.progress;
        let named = (0..2).filter(|writer| self.record.writers >> writer & 1 == 1);
        named.for_each(|writer| progress.merge(self.writers[writer].stored));
        progress
    }

    /// Nothing is promised once the store is lost with two disks, or with a tombstone that it alone had.
    pub fn is_beyond_promises(&self) -> bool {
        self.store_was_lost && (self.disk_faults > 1 || self.was_deleted)
    }

    /// A reader lists the archive after the catalog, and the archive only grows. So the worst read is one
    /// that does both at once.
    pub fn violation(&self) -> Option<Violation> {
        if self.was_deleted {
            return (!self.record.deleted && !self.archive_has_tombstone)
                .then_some(Violation::Undeleted);
        }
        let (listed, needed) = (self.lookup(), self.confirmed & !self.archived);
        if !self.is_rebuilding && needed & !listed.saved != 0 {
            return Some(Violation::ShortRead);
        }
        if self.disk_faults > 1 {
            return None;
        }
        let (_, held_twice) = once_and_twice(self.disks.map(|disk| disk.receipts));
        let (present, _) = once_and_twice(self.disks.map(|disk| disk.frames));
        if (needed | held_twice) & !self.archived & !present != 0 {
            return Some(Violation::LostFrame);
        }
        let served = self.disks.iter().zip(listed.copies).map(|(disk, copy)| disk.frames & copy);
        (!self.is_rebuilding && needed & !once_and_twice(served).0 != 0)
            .then_some(Violation::Unreadable)
    }
}
