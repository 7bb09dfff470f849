//! A relay's recorder and its disk, which takes time and loses what it has not synced.

use std::collections::VecDeque;

use fastrand::Rng;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::recording::{DiskId, FrameSet, Key, RecordedFrame};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_recorder::{DiskEvent, DiskRequest, MemoryDisk, Recorder};

/// The throughput of an ordinary NVMe drive, for writing and for reading.
const RATE: Rate = Rate::mbps(8000.0);
/// A sync takes from a millisecond to this long, evenly drawn.
const SLOWEST_SYNC: TimeDelta = TimeDelta::ms(20);

/// A relay's disk, which outlives its process. Every death of the process is taken for a loss of
/// power.
#[derive(Debug)]
pub struct Drive {
    /// Its contents.
    pub disk: MemoryDisk,
    /// Every frame that it has synced, and when, by the run's clock. Wiping it leaves this.
    pub synced: Vec<(Time, CallName, RecordedFrame)>,
    /// The frames that it has been told to drop, until the archive has checked them.
    pub dropped: Vec<(Key, FrameSet)>,
    /// Sabotage: it says that it has synced, and has not.
    pub lies: bool,
    /// While set, it finishes no request.
    pub is_hung: bool,
    /// What it is about to be rolled back to.
    pub snapshot: Option<MemoryDisk>,
}

impl Default for Drive {
    fn default() -> Self {
        let (synced, dropped, snapshot) = Default::default();
        Self {
            disk: MemoryDisk::new(DiskId(0)),
            synced,
            dropped,
            lies: false,
            is_hung: false,
            snapshot,
        }
    }
}

/// A recorder at work. All its times are by the relay's clock.
pub struct Recording {
    /// The machine.
    pub recorder: Recorder,
    /// Its disk.
    pub drive: Drive,
    /// Whether it drains, and has no reason left to stay.
    pub has_handed_over: bool,
    booted: bool,
    /// Reads, and everything else, each with the time at which it will be done.
    queues: [VecDeque<(Time, DiskRequest)>; 2],
    rng: Rng,
}

impl Recording {
    /// A recorder that has just started.
    pub fn new(recorder: Recorder, drive: Drive, rng: Rng) -> Self {
        Self {
            recorder,
            drive,
            has_handed_over: false,
            booted: false,
            queues: Default::default(),
            rng,
        }
    }

    /// Hands the disk whatever the recorder has for it.
    pub fn queue_requests(&mut self, now: Time) {
        for request in self.recorder.disk_requests() {
            let (queue, takes) = match &request {
                DiskRequest::Read(..) => (0, TimeDelta(250)),
                DiskRequest::WriteManifest(_)
                | DiskRequest::Forget(_)
                | DiskRequest::Remember(_) => (1, TimeDelta::ZERO),
                DiskRequest::Trim(manifest, frames) => {
                    self.drive.dropped.push((manifest.key(), frames.clone()));
                    (1, TimeDelta::ZERO)
                }
                DiskRequest::Write(_, frame) => (1, RATE.time_for(frame.bytes())),
                DiskRequest::Sync => (1, TimeDelta(self.rng.i64(1000..=SLOWEST_SYNC.0))),
            };
            let free = self.queues[queue].back().map_or(now, |&(done, _)| done.max(now));
            self.queues[queue].push_back((free + takes, request));
        }
    }

    /// See [`Machine::handle`].
    pub fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.recorder.handle(now, conn, event, net);
        self.queue_requests(now);
    }

    /// See [`Machine::wake`]. `truth` is the same moment by the run's clock.
    pub fn wake(&mut self, now: Time, truth: Time, net: &mut dyn Net) {
        let Drive { disk, synced, lies, is_hung, .. } = &mut self.drive;
        let boot = (!std::mem::replace(&mut self.booted, true)).then(|| disk.boot());
        let mut events: Vec<DiskEvent> = boot.into_iter().flatten().collect();
        for queue in self.queues.iter_mut().filter(|_| !*is_hung) {
            while let Some((_, request)) = queue.pop_front_if(|(done, _)| *done <= now) {
                if matches!(request, DiskRequest::Sync) {
                    if *lies {
                        events.push(DiskEvent::Synced(Ok(())));
                        continue;
                    }
                    let frames = disk.unsynced();
                    synced.extend(
                        frames.map(|(key, frame)| (truth, key.call.clone(), frame.clone())),
                    );
                }
                events.extend(disk.serve(request));
            }
        }
        events.into_iter().for_each(|event| self.recorder.on_disk(now, event, net));
        self.recorder.wake(now, net);
        self.queue_requests(now);
    }

    /// See [`Machine::deadline`].
    pub fn deadline(&self) -> Time {
        let disk = self.queues.iter().filter_map(|queue| Some(queue.front()?.0));
        let disk = disk.filter(|_| !self.drive.is_hung);
        if self.booted { disk.fold(self.recorder.deadline(), Time::min) } else { Time(0) }
    }
}
