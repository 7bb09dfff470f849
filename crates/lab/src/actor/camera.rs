//! A scenario's camera: it sends what its source makes, and logs what it made and was told.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_client::camera::{Camera, Config, MemorySpool, Output, SpoolRequest};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Member;
use panorelay_proto::recording::{Key, RecordMode};
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Reason;

use super::{CameraSource, Clock, call_name, entries};
use crate::history::{CameraLog, Saved};
use crate::population::{Population, stream};
use crate::scenario::Record;
use crate::source::{Payload, Source, Structure};

/// The size of a camera's spool, as `panorelay publish` has it.
const SPOOL_BYTES: u64 = 10_000_000_000;

/// What can happen to a camera that goes on running.
#[derive(Clone, Debug, PartialEq)]
pub enum CameraFault {
    /// Its spool has room for only so many more bytes.
    SpoolFills(u64),
    /// Its spool does nothing for so long.
    SpoolHangs(TimeDelta),
    /// Its spool loses this frame of every take.
    SpoolLoses(Frame),
    /// Its encoder holds the frames of so long back, and then gives them all at once.
    EncoderStalls(TimeDelta),
}

/// One take of one call, from its start to the end of the run.
pub struct CameraActor {
    /// What the camera has made and been told. The driver adds what it offered its uplink.
    pub log: CameraLog,
    camera: Camera,
    spool: MemorySpool,
    /// What the spool has yet to do, and until when it hangs.
    spool_queue: VecDeque<(Key, SpoolRequest)>,
    spool_hangs_until: Time,
    source: CameraSource,
    stalls_until: Time,
    clock: Clock,
    start: Time,
    /// The capture time of frame 0, on the camera's own clock. Later frames follow at that clock's
    /// pace.
    first_frame: Time,
    end: Time,
    finished: bool,
}

impl CameraActor {
    /// The source of one of a call's takes.
    pub fn source(
        population: &Population,
        call: usize,
        take: TakeId,
        structure: Structure,
        payload: Payload,
    ) -> std::io::Result<CameraSource> {
        if let Some(clip) = &population.spec(call).camera.clip {
            return CameraSource::replay(clip.clone(), take, payload)
                .map_err(std::io::Error::other);
        }
        let seed = stream(population.scenario.seed ^ take.0, "source", call as u64).u64(..);
        let synthetic = population.spec(call).camera.footage();
        Ok(CameraSource::Synthetic(Source::new(take, synthetic, structure, payload, seed)))
    }

    /// How the camera of a call would start, in a cluster that asks for no token.
    pub fn config(
        population: &Population,
        call: usize,
        source: &CameraSource,
        members: &[Member],
    ) -> Config {
        let rng = &mut stream(population.scenario.seed, "camera", call as u64);
        Config {
            secret: Default::default(),
            entries: entries(members, rng),
            call: call_name(call),
            token: String::new(),
            take: source.take().clone(),
            stream: None,
            record: match population.spec(call).record {
                Record::Off => RecordMode::Off,
                Record::Top => RecordMode::Top,
                Record::Fit => RecordMode::Fit,
            },
        }
    }

    /// A camera that does nothing until `start`. Each relay's id must be its index in the scenario.
    pub fn new(
        population: &Population,
        call: usize,
        start: Time,
        source: CameraSource,
        config: Config,
        max_drift: f64,
    ) -> Self {
        let rng =
            &mut stream(population.scenario.seed ^ config.take.id.0, "camera's clock", call as u64);
        let clock = Clock::draw(max_drift, rng);
        Self {
            log: CameraLog::new(population, call),
            camera: Camera::new(clock.local(start), config),
            // Cameras that start together are still not in step.
            first_frame: clock.local(start) + source.take().frame_interval() * rng.f64(),
            spool: MemorySpool::new(SPOOL_BYTES),
            spool_queue: VecDeque::new(),
            spool_hangs_until: start,
            source,
            stalls_until: start,
            clock,
            start,
            end: population.scenario.end(),
            finished: false,
        }
    }

    /// Takes over from the call's last camera, which has died.
    pub fn succeed(&mut self, last: Self) {
        (self.log, self.spool) = (last.log, last.spool);
        for take in self.spool.takes() {
            self.camera.resume(self.clock.local(self.start), take);
        }
    }

    /// Has something happen to it.
    pub fn suffer(&mut self, now: Time, fault: CameraFault) {
        match fault {
            CameraFault::SpoolFills(bytes) => self.spool.free_bytes = bytes,
            CameraFault::SpoolHangs(span) => self.spool_hangs_until = now + span,
            CameraFault::SpoolLoses(frame) => self.spool.lose(frame),
            CameraFault::EncoderStalls(span) => self.stalls_until = now + span,
        }
    }

    /// Whether the run has ended and all that the camera made has been delivered.
    pub fn is_done(&self) -> bool {
        self.camera.is_done()
    }

    /// Its homes, the ingest first.
    pub fn homes(&self) -> &[usize] {
        self.log.homes.last().map_or(&[], |(_, homes)| homes)
    }

    /// When the next frame is due, on its own clock.
    fn next_frame(&self) -> Time {
        self.first_frame
            + TimeDelta::secs(f64::from(self.source.next_frame()) / self.source.take().fps)
    }

    /// When the camera next captures a frame, or finishes.
    fn next_cue(&self) -> Time {
        if self.finished { Time::NEVER } else { self.clock.truth(self.next_frame()).min(self.end) }
    }

    fn serve_spool(&mut self, now: Time) {
        let local = self.clock.local(now);
        self.spool_queue.extend(self.camera.spool_requests(local));
        while let Some((key, request)) =
            self.spool_queue.pop_front_if(|_| now >= self.spool_hangs_until)
        {
            if let Some(event) = self.spool.serve(&key, request) {
                self.camera.on_spool(local, &key, event);
            }
        }
    }

    fn record(&mut self, now: Time) {
        self.serve_spool(now);
        for output in self.camera.outputs() {
            if !matches!(output, Output::Saved { .. } | Output::Held { .. }) {
                tracing::debug!("{now} camera {}: {output:?}", self.log.call);
            }
            match output {
                Output::Homes { ingest, second } => {
                    let homes = std::iter::once(ingest).chain(second);
                    self.log.uses(now, &homes.map(|home| home.0 as usize).collect::<Vec<_>>());
                }
                Output::Held { take, frames, .. } => {
                    self.log.held.extend(frames.runs().map(|run| (now, take, run)))
                }
                Output::Saved { take, frame, level, holders } => self.log.saved.push(Saved {
                    at: now,
                    take,
                    frames: frame..frame + 1,
                    level,
                    holders: holders.map(|holder| holder.0 as usize),
                }),
                Output::Denied(refusal) => {
                    self.log.refused.extend((refusal.reason == Reason::Full).then_some(now))
                }
                Output::Uplink(_)
                | Output::GaveUp { .. }
                | Output::Deleted { .. }
                | Output::NotSaving { .. }
                | Output::Voice(..)
                | Output::TooLate(_)
                | Output::Refused(_) => {}
            }
        }
    }
}

impl Machine for CameraActor {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.camera.handle(self.clock.local(now), conn, event, net);
        self.record(now);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.start {
            return;
        }
        let local = self.clock.local(now);
        while self.next_cue().max(self.stalls_until) <= now {
            let captured = self.next_cue();
            if captured == self.end {
                self.finished = true;
                self.camera.finish(local);
            } else {
                if let Some(catalog) = self.source.catalog() {
                    self.camera.describe(&catalog);
                }
                let units = self.source.capture(self.next_frame());
                units.iter().for_each(|unit| self.log.made(captured, &unit.header));
                self.camera.push(local, units.into_iter().map(Arc::new));
            }
        }
        self.camera.wake(local, net);
        self.record(now);
    }

    fn deadline(&self) -> Time {
        self.clock
            .truth(self.camera.deadline())
            .min(self.next_cue().max(self.stalls_until))
            .max(self.start)
    }
}
