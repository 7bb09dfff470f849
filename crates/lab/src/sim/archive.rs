//! The simulated object store that all relays share, with its latency and its faults.

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Key, RecordedFrame};
use panorelay_proto::unit::{Frame, Header};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_recorder::{ArchiveEvent, ArchiveRequest, MemoryArchive, MemoryDisk, Upload};

use super::faults::ArchiveFault;
use super::recorder::Recording;
use super::relay::Relay;

/// How long a request takes, evenly drawn: an upload, and any other.
const UPLOAD_MS: Range<i64> = 50..600;
const REQUEST_MS: Range<i64> = 2..20;
/// How much longer a slow archive takes, and how long a client waits for an answer that is lost.
const SLOW_MS: Range<i64> = 1000..9000;

/// What a run did with its archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveAudit {
    /// Frames that relays dropped from their disks.
    pub dropped: u64,
    /// Dropped frames that the archive did not then hold with their chains, though a disk had these.
    pub dropped_early: u64,
    /// Frames on running relays that had still not reached it long after the end.
    pub unarchived: u64,
}

enum Step {
    /// Do a request, and answer so much later, if at all.
    Do(ArchiveRequest, Option<TimeDelta>),
    Answer(ArchiveEvent),
}

/// The archive of one run.
pub struct Archive {
    objects: MemoryArchive,
    faults: Vec<(Range<Time>, ArchiveFault)>,
    /// Sabotage: it confirms uploads, also when asked again, and does not keep them.
    lies: bool,
    /// The pending steps, each with the relay that asked and that relay's restart count.
    steps: BTreeMap<Time, Vec<(usize, u32, Step)>>,
    pub audit: ArchiveAudit,
    /// Every frame that it has been given, and when.
    pub uploaded: Vec<(Time, CallName, RecordedFrame)>,
    rng: Rng,
}

impl Archive {
    pub fn new(faults: Vec<(Range<Time>, ArchiveFault)>, lies: bool, rng: Rng) -> Self {
        let (objects, steps, audit, uploaded) = Default::default();
        Self { objects, faults, lies, steps, audit, uploaded, rng }
    }

    /// Takes the relays' new requests, checks what they have dropped, and does what is due.
    pub fn step(&mut self, now: Time, relays: &mut [Relay]) {
        for (index, relay) in relays.iter_mut().enumerate() {
            let (process, recording) = (relay.process, relay.recording());
            for request in recording.recorder.archive_requests() {
                self.accept(now, (index, process), request);
            }
            for (key, frames) in std::mem::take(&mut recording.drive.dropped) {
                let is_early = |&frame: &Frame| !self.is_safe(&key, frame, recording);
                self.audit.dropped_early += frames.iter().filter(is_early).count() as u64;
                self.audit.dropped += frames.len() as u64;
            }
        }
        while let Some(due) = self.steps.first_entry().filter(|due| *due.key() <= now) {
            for (index, process, step) in due.remove() {
                let relay = &mut relays[index];
                match step {
                    Step::Do(request, answer_after) => {
                        let event = match request {
                            ArchiveRequest::Upload(upload) if self.lies => {
                                ArchiveEvent::Stored(upload.key.clone(), Ok(upload.outcome()))
                            }
                            ArchiveRequest::Check(key, sought) if self.lies => {
                                ArchiveEvent::Checked(key, Ok(sought))
                            }
                            ArchiveRequest::Upload(upload) => {
                                self.upload(now, upload, &relay.drive().disk)
                            }
                            request => self.objects.serve(request, &relay.drive().disk),
                        };
                        if let Some(after) = answer_after {
                            self.plan(now + after, (index, process), Step::Answer(event));
                        }
                    }
                    Step::Answer(event) if relay.process == process => relay.answer(event),
                    Step::Answer(_) => {}
                }
            }
        }
    }

    fn upload(&mut self, now: Time, upload: Upload, disk: &MemoryDisk) -> ArchiveEvent {
        let (key, frames) = (upload.key.clone(), upload.frames.clone());
        let event = self.objects.serve(ArchiveRequest::Upload(upload), disk);
        let stored = frames.filter_map(|frame| self.objects.frame(&key, frame));
        self.uploaded.extend(stored.map(|whole| (now, key.call.clone(), whole.clone())));
        event
    }

    /// How many frames on the disks of running relays the archive lacks.
    pub fn lacks(&self, relays: &mut [Relay]) -> u64 {
        let mut lacking = 0;
        for relay in relays.iter_mut().filter(|relay| relay.is_running()) {
            for (key, frames) in relay.drive().disk.takes() {
                lacking += frames.filter(|&frame| self.objects.frame(key, frame).is_none()).count();
            }
        }
        lacking as u64
    }

    /// Whether the archive has a frame, and every ancestor of it that the dropping relay still has.
    fn is_safe(&self, key: &Key, frame: Frame, dropper: &Recording) -> bool {
        let Some(whole) = self.objects.frame(key, frame) else { return false };
        whole.split().1.iter().all(|unit| {
            let Header { track, mut parent, .. } = unit.header;
            while let Some(frame) = parent {
                let Some(whole) = self.objects.frame(key, frame) else {
                    return dropper.drive.disk.frame(key, frame).is_none();
                };
                let ancestor = whole.split().1.iter().find(|unit| unit.header.track == track);
                parent = ancestor.and_then(|unit| unit.header.parent);
            }
            true
        })
    }

    fn accept(&mut self, now: Time, asker: (usize, u32), request: ArchiveRequest) {
        let usual =
            if matches!(request, ArchiveRequest::Upload(_)) { UPLOAD_MS } else { REQUEST_MS };
        let done = now + TimeDelta::ms(self.rng.i64(usual));
        let slow = TimeDelta::ms(self.rng.i64(SLOW_MS));
        match self.faults.iter().find(|(during, _)| during.contains(&now)).cloned() {
            None => self.plan(done, asker, Step::Do(request, Some(TimeDelta::ZERO))),
            Some((_, ArchiveFault::Down)) => {
                self.plan(done, asker, Step::Answer(MemoryArchive::refuse(request)));
            }
            Some((during, ArchiveFault::Stalled)) => {
                self.plan(during.end, asker, Step::Do(request, Some(TimeDelta::ZERO)));
            }
            Some((_, ArchiveFault::AnswersLate)) => {
                self.plan(done, asker, Step::Do(request, Some(slow)))
            }
            Some((_, ArchiveFault::ActsLate)) => {
                self.plan(done, asker, Step::Answer(MemoryArchive::refuse(request.clone())));
                self.plan(done + slow, asker, Step::Do(request, None));
            }
        }
    }

    fn plan(&mut self, at: Time, (relay, process): (usize, u32), step: Step) {
        self.steps.entry(at).or_default().push((relay, process, step));
    }
}
