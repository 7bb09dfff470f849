//! Every step that a camera, a relay, the auditor, the store or a fault can take next.

use crate::state::{Disk, DiskState, Progress, Record, Request, State, Writer, once_and_twice};

/// One rule of the protocol that is broken on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    ConfirmsBeforeTheStore,
    OneReceipt,
    BlindRecordWrite,
    BlindProgressWrite,
    ProgressWithoutAttaching,
    AttachesWithoutWriting,
    StaysAttachedAfterTimeout,
    StaysAttachedAfterConflict,
    ForgetsInheritedProgress,
    DetachesWithoutMerging,
    EvictsWithoutComparing,
    EvictsWithoutFencing,
    RetiresWithWriters,
    RetiresBeforeArchiving,
    DropsBeforeArchiving,
    RetiresTombstoneEarly,
    CommitsOverTombstone,
    NoEpochGuard,
    NoRebuild,
    RebuildSkipsOneRelay,
    DrainLeavesOneCopy,
    DrainCountsClosedDisks,
    DrainSkipsUnconfirmed,
}
use Mutant::*;

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub relays: usize,
    pub frames: u8,
    pub writers: u8,
    /// How many requests can be on their way at once.
    pub requests: usize,
    pub has_archive: bool,
    pub has_deletion: bool,
    pub has_drains: bool,
    pub has_store_loss: bool,
    pub mutant: Option<Mutant>,
}

impl Model {
    pub fn steps(&self, state: &State, visit: &mut dyn FnMut(&'static str, State)) {
        let mut steps = Steps { model: *self, state: *state, visit };
        for relay in (0..self.relays).filter(|&it| state.disks[it].state != DiskState::Gone) {
            steps.of_disk(relay);
            steps.of_drain(relay);
        }
        for writer in 0..self.writers {
            steps.of_writer(writer);
            steps.of_eviction(writer);
        }
        steps.of_removal();
        steps.of_requests();
        steps.of_rebuild();
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn land(&self, state: &mut State, request: Request) {
        if let Some(record) = request.record {
            (state.record, state.was_deleted) = (record, state.was_deleted || record.deleted);
            cancel(state, |it| it.record.is_some() && !it.creates && !self.is(BlindRecordWrite));
        }
        let Some(index) = request.writer.map(usize::from) else { return };
        let writer = &mut state.writers[index];
        if request.is_awaited {
            state.confirmed |= request.confirms;
            if let Some(record) = request.record {
                (writer.memory, writer.is_attached) =
                    (Progress::default(), record.writers >> index & 1 == 1);
            }
        }
        if let Some(progress) = request.progress {
            writer.stored = progress;
            if !self.is(BlindProgressWrite) {
                writer.is_stale |= !request.is_awaited;
                let is_eviction = |it: &Request| it.record.is_some() && it.progress.is_some();
                let is_blind = |it: &Request| self.is(EvictsWithoutComparing) && is_eviction(it);
                cancel(state, |it| it.writer == request.writer && !is_blind(it));
            }
        }
    }
}

fn cancel(state: &mut State, is_doomed: impl Fn(&Request) -> bool) {
    state.requests =
        state.requests.map(|request| request.filter(|it| it.is_of_lost_store || !is_doomed(it)));
}

fn stop_waiting(state: &mut State, writer: u8) {
    for request in state.requests.iter_mut().flatten().filter(|it| it.writer == Some(writer)) {
        (request.is_awaited, request.confirms) = (false, 0);
    }
}

struct Steps<'a> {
    model: Model,
    state: State,
    visit: &'a mut dyn FnMut(&'static str, State),
}

impl Steps<'_> {
    fn step(&mut self, name: &'static str, change: impl FnOnce(&mut State)) {
        let mut next = self.state;
        change(&mut next);
        next.requests.sort_unstable();
        next.disk_faults = next.disk_faults.min(2);
        if next != self.state && !next.is_beyond_promises() {
            (self.visit)(name, next);
        }
    }

    /// Sends a request that was made from the store as it is now. One made from an older read could only fail.
    fn send(&mut self, name: &'static str, request: Request, change: impl FnOnce(&mut State)) {
        if self.state.requests.iter().flatten().count() < self.model.requests {
            let creates = request.record.is_some() && !self.state.record.exists;
            let early = if self.model.is(ConfirmsBeforeTheStore) { request.confirms } else { 0 };
            self.step(name, |next| {
                next.requests[0] = Some(Request { creates, ..request });
                next.confirmed |= early;
                change(next);
            });
        }
    }

    fn write(&mut self, name: &'static str, request: Request, change: impl FnOnce(&mut Record)) {
        let mut record = Record { exists: true, ..self.state.record };
        change(&mut record);
        self.send(name, Request { record: Some(record), ..request }, |_| {});
    }

    fn of_disk(&mut self, relay: usize) {
        let (model, state, disk) = (self.model, self.state, self.state.disks[relay]);
        for frame in (0..model.frames).map(|frame| 1 << frame) {
            let lose = |next: &mut State| next.disks[relay].frames &= !frame;
            if disk.frames & frame != 0 {
                self.step("roll a disk back", |next| {
                    lose(next);
                    next.disk_faults += 1;
                });
                self.step("upload", |next| {
                    next.archived |= if model.has_archive { frame } else { 0 }
                });
            } else if disk.state == DiskState::Open {
                let (frames, receipts) = (disk.frames | frame, disk.receipts | frame);
                self.step("sync", |next| next.disks[relay] = Disk { frames, receipts, ..disk });
            }
            if state.archived & frame != 0 || state.record.deleted || model.is(DropsBeforeArchiving)
            {
                self.step("drop a frame", lose);
            }
        }
        self.step("lose a disk", |next| {
            next.disks[relay] = gone(disk);
            next.disk_faults += 1;
        });
        if disk.owes_report {
            self.step("report to the rebuild", |next| {
                let mut record = Record { exists: true, ..state.record };
                record.progress.saved |= disk.frames;
                record.progress.copies[relay] = disk.frames;
                model.land(next, Request { record: Some(record), ..Request::default() });
                next.disks[relay].owes_report = false;
            });
        } else if state.record.progress.copies[relay] != disk.frames {
            self.write("report", Request::default(), |it| it.progress.copies[relay] = disk.frames);
        }
    }

    fn of_drain(&mut self, relay: usize) {
        let (model, state, disk) = (self.model, self.state, self.state.disks[relay]);
        if model.has_drains && disk.state == DiskState::Open {
            self.step("close", |next| next.disks[relay].state = DiskState::Closed);
        }
        let counts = |&other: &usize| match state.disks[other].state {
            DiskState::Open => true,
            DiskState::Closed | DiskState::Drained => {
                other != relay && model.is(DrainCountsClosedDisks)
            }
            DiskState::Gone => false,
        };
        let listed =
            (0..model.relays).filter(counts).map(|other| state.record.progress.copies[other]);
        let (once, twice) = once_and_twice(listed);
        let safe = if model.is(DrainLeavesOneCopy) { once } else { twice };
        let skipped = if model.is(DrainSkipsUnconfirmed) { !state.lookup().saved } else { 0 };
        if disk.state == DiskState::Closed
            && !state.is_rebuilding
            && disk.frames & !safe & !skipped == 0
        {
            self.step("end the drain", |next| next.disks[relay].state = DiskState::Drained);
        }
        if disk.state == DiskState::Drained {
            self.step("go for good", |next| next.disks[relay] = gone(disk));
        }
    }

    /// Each commit that a camera has receipts for, and one without frames.
    fn commits(&self) -> Vec<Progress> {
        let mut commits = vec![Progress::default()];
        let pairs = (0..self.model.relays).flat_map(|one| (0..=one).map(move |other| [one, other]));
        for pair in pairs.filter(|[one, other]| one != other || self.model.is(OneReceipt)) {
            let held = self.state.disks[pair[0]].receipts & self.state.disks[pair[1]].receipts;
            for saved in (1..=held).filter(|saved| saved & !held == 0) {
                let copies =
                    std::array::from_fn(|relay| if pair.contains(&relay) { saved } else { 0 });
                commits.push(Progress { saved, copies });
            }
        }
        commits
    }

    fn of_writer(&mut self, number: u8) {
        let (model, index) = (self.model, usize::from(number));
        let writer = self.state.writers[index];
        self.step("restart", |next| {
            next.writers[index] =
                Writer { stored: writer.stored, is_stale: true, ..Writer::default() };
            stop_waiting(next, number);
        });
        let mut requests = self.state.requests.into_iter().flatten();
        if let Some(awaited) = requests.find(|it| it.is_awaited && it.writer == Some(number)) {
            self.step("time out", |next| {
                next.writers[index].is_attached &=
                    awaited.record.is_none() || model.is(StaysAttachedAfterTimeout);
                stop_waiting(next, number);
            });
        } else if writer.is_stale {
            let is_attached = writer.is_attached && model.is(StaysAttachedAfterConflict);
            let mut adopted = Writer { is_stale: false, is_attached, ..writer };
            if !model.is(ForgetsInheritedProgress) {
                adopted.memory.merge(writer.stored);
            }
            self.step("read its progress anew", |next| next.writers[index] = adopted);
        } else if !self.state.record.deleted || model.is(CommitsOverTombstone) {
            self.of_idle_writer(number);
        }
    }

    fn of_idle_writer(&mut self, number: u8) {
        let (model, index, bit) = (self.model, usize::from(number), 1 << number);
        let (writer, is_named) = (self.state.writers[index], self.state.record.writers & bit != 0);
        let own = Request { writer: Some(number), is_awaited: true, ..Request::default() };
        let pending = if is_named { writer.memory } else { Progress::default() };
        for commit in self.commits() {
            let request = Request { confirms: commit.saved & !self.state.confirmed, ..own };
            for writers in [self.state.record.writers | bit, self.state.record.writers & !bit] {
                self.write("commit to the record", request, |record| {
                    [pending, commit].into_iter().for_each(|it| record.progress.merge(it));
                    (record.writers, record.deleted) = (writers, false);
                });
            }
            if writer.is_attached
                || model.is(ProgressWithoutAttaching)
                || is_named && model.is(AttachesWithoutWriting)
            {
                let mut memory = writer.memory;
                memory.merge(commit);
                let request = Request { progress: Some(memory), ..request };
                self.send("commit to its progress", request, |next| {
                    next.writers[index].memory = memory
                });
            }
        }
        if is_named {
            self.write("detach", own, |record| {
                record.writers &= !bit;
                if !model.is(DetachesWithoutMerging) {
                    record.progress.merge(pending);
                }
            });
        }
        self.send("heartbeat", Request { progress: Some(writer.memory), ..own }, |_| {});
    }

    /// The auditor may take a writer for dead at any time.
    fn of_eviction(&mut self, number: u8) {
        let (state, stored) = (self.state, self.state.writers[usize::from(number)].stored);
        if state.record.writers >> number & 1 == 1 {
            let progress = Some(stored).filter(|_| !self.model.is(EvictsWithoutFencing));
            self.write(
                "evict",
                Request { writer: Some(number), progress, ..Request::default() },
                |record| {
                    (record.progress, record.writers) =
                        (state.lookup(), record.writers & !(1 << number));
                },
            );
        }
    }

    /// A take may be deleted or retired at any time, however wrong the guess that its camera is dead.
    fn of_removal(&mut self) {
        let (model, state, record) = (self.model, self.state, self.state.record);
        if model.has_deletion && !state.was_deleted {
            self.write("delete", Request::default(), |it| (it.deleted, it.writers) = (true, 0));
        }
        self.step("erase in the archive", |next| next.archive_has_tombstone |= record.deleted);
        let frames = record.progress.saved | once_and_twice(record.progress.copies).0;
        let is_replaced = match record.deleted {
            true => state.archive_has_tombstone || model.is(RetiresTombstoneEarly),
            false => {
                (record.writers == 0 || model.is(RetiresWithWriters))
                    && (frames & !state.archived == 0 || model.is(RetiresBeforeArchiving))
            }
        };
        if model.has_archive && record.exists && is_replaced {
            self.write("retire", Request::default(), |record| *record = Record::default());
        }
    }

    fn of_requests(&mut self) {
        let (model, exists) = (self.model, self.state.record.exists);
        for (slot, request) in self.state.requests.into_iter().enumerate() {
            let Some(request) = request else { continue };
            self.step("a request fails", |next| next.requests[slot] = None);
            if !(request.creates && exists) || model.is(BlindRecordWrite) {
                self.step("a request lands", |next| {
                    next.requests[slot] = None;
                    model.land(next, request);
                });
            }
        }
    }

    fn of_rebuild(&mut self) {
        let (model, state) = (self.model, self.state);
        let awaited = state.disks.iter().filter(|disk| disk.owes_report).count();
        if awaited <= usize::from(model.is(RebuildSkipsOneRelay)) {
            self.step("the rebuild ends", |next| next.is_rebuilding = false);
        }
        for kept in [Record::default(), state.record].into_iter().filter(|_| model.has_store_loss) {
            self.step("the store is lost or restored", |next| {
                (next.record, next.store_was_lost, next.is_rebuilding) =
                    (kept, true, !model.is(NoRebuild));
                for disk in &mut next.disks[..model.relays] {
                    disk.owes_report = disk.state != DiskState::Gone;
                }
                for writer in &mut next.writers[..model.writers.into()] {
                    (writer.stored, writer.is_stale) = (Progress::default(), true);
                }
                cancel(next, |_| !model.is(NoEpochGuard));
                next.requests.iter_mut().flatten().for_each(|it| it.is_of_lost_store = true);
            });
        }
    }
}

fn gone(disk: Disk) -> Disk {
    Disk { frames: 0, state: DiskState::Gone, owes_report: false, ..disk }
}
