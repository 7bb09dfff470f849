//! A scenario's viewer: it joins, looks where its head points, logs what it sees, and leaves.

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use crc_fast::Digest;
use panorelay_client::viewer::{Config, Output, RoomEvent, Viewer};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Member;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Limits, Message, Stop};

use super::participant::{Participant, stop_of_look_here};
use super::{Clock, call_name, entries};
use crate::head::{Head, Sensor};
use crate::history::{Note, ViewerLog};
use crate::population::{Population, stream};

/// One viewer, from its join to its leave.
pub struct ViewerActor {
    /// What it has seen. The driver adds how its link fared.
    pub log: ViewerLog,
    /// The tiles last shown, in a viewer that is sabotaged to go on showing those that are late.
    pub(crate) stale: Option<Vec<Option<Level>>>,
    viewer: Viewer,
    clock: Clock,
    head: Head,
    sensor: Sensor,
    participant: Option<Box<Participant>>,
    /// Where a "look here" is turning the view, while it is.
    stop: Option<Stop>,
    look_every: TimeDelta,
    next_look: Time,
    join: Time,
    leave: Time,
    /// The cached deadline, since drivers ask for it several times per event. Never, once the
    /// viewer has left.
    deadline: Time,
    edge: Option<usize>,
}

impl ViewerActor {
    /// The configuration of a scenario's viewer, in a cluster that asks for no token.
    pub fn config(population: &Population, viewer: usize, members: &[Member]) -> Config {
        let rng = &mut stream(population.scenario.seed, "viewer", viewer as u64);
        let call = call_name(population.viewers[viewer].call);
        let config = Config::new(entries(members, rng), call, String::new(), rng.u64(..));
        let decoders = population.cohort(viewer).decoders.unwrap_or(0) as u8;
        let clip = population.spec(population.viewers[viewer].call).camera.clip.as_ref();
        let takes_original = population.cohort(viewer).original
            && clip.is_some_and(|clip| clip.footage.has_original());
        let limits = Limits { decoders, takes_original, ..Limits::default() };
        Config {
            limits,
            max_kbps: population.budget(viewer).map(|rate| (rate.0 / 1000) as u32),
            delay: population.cohort(viewer).delay,
            fov_deg: population.fov_deg(viewer).map(|deg| deg.ceil() as u8),
            ..config
        }
    }

    /// A viewer that does nothing until it joins. Each relay's id must be its index in the
    /// scenario.
    pub fn new(population: &Population, viewer: usize, config: Config, max_drift: f64) -> Self {
        let crate::population::Viewer { join, leave, .. } = population.viewers[viewer];
        let rng = &mut stream(population.scenario.seed, "viewer's clock", viewer as u64);
        let clock = Clock::draw(max_drift, rng);
        let mut machine = Viewer::new(clock.local(join), config);
        Self {
            log: ViewerLog::new(population, viewer),
            participant: Participant::new(population, viewer, &mut machine).map(Box::new),
            stop: None,
            viewer: machine,
            stale: None,
            clock,
            head: population.head(viewer),
            sensor: Sensor::new(
                population.cohort(viewer).head.noise_deg,
                stream(population.scenario.seed, "sensor", viewer as u64),
            ),
            look_every: TimeDelta::secs(1.0 / population.cohort(viewer).gaze_hz),
            next_look: join,
            join,
            leave,
            deadline: join,
            edge: None,
        }
    }

    /// Has it check each payload as it comes, and neither assemble it nor check it again for the log.
    pub fn discard_payloads(&mut self) {
        self.viewer.discard_payloads(|checksum, bytes| {
            let mut digest = Digest::new_with_init_state(Crc32Iscsi, (!checksum).into());
            digest.update(bytes);
            digest.finalize() as u32
        });
    }

    /// The relay that it takes its media from.
    pub fn edge(&self) -> Option<usize> {
        self.edge
    }

    /// Whether it has left, and closed its connections.
    pub fn has_left(&self) -> bool {
        self.deadline == Time::NEVER
    }

    fn look(&mut self, now: Time) {
        self.stop.take_if(|stop| stop.at < self.clock.local(now));
        self.viewer.expect_stop(self.stop);
        self.viewer.look(self.clock.local(now), self.sensor.sample(self.head.gaze(now)));
        // A driver that ran late skips the samples that it missed.
        while self.next_look <= now {
            self.next_look += self.look_every;
        }
        if self.edge.is_some() {
            self.log.reported(now);
        }
    }

    /// Logs what the viewer has just done, and notes when it is next due.
    fn record(&mut self, now: Time) {
        for output in self.viewer.outputs() {
            if !matches!(
                output,
                Output::Unit(_) | Output::Picture(_) | Output::Take(_) | Output::Room(_)
            ) {
                tracing::debug!("{now} viewer {}: {output:?}", self.log.viewer());
            }
            match output {
                Output::Unit(unit) => self.log.received(now, &unit),
                Output::Picture(shown) if shown.is_original => {
                    self.log.shown_original(now, shown.take, shown.frame);
                }
                Output::Picture(mut shown) => {
                    if let Some(stale) = &mut self.stale {
                        shown
                            .levels
                            .iter_mut()
                            .zip(&*stale)
                            .for_each(|(new, &old)| *new = new.or(old));
                        stale.clone_from(&shown.levels);
                    }
                    self.log.shown(now, shown.take, shown.frame, &shown.levels);
                }
                Output::Admitted(relay) | Output::Moved(relay) => {
                    self.log.note(now, Note::Relay(relay.0 as usize));
                    if self.edge.replace(relay.0 as usize).is_none() {
                        self.log.note(now, Note::Admitted);
                    }
                }
                Output::Room(RoomEvent::LookHere(_, spot)) => {
                    self.stop = Some(stop_of_look_here(self.clock.local(now), spot));
                }
                Output::Room(event @ (RoomEvent::Said(_) | RoomEvent::Post(_))) => {
                    tracing::debug!(target: "posts", "{now} viewer {}: {event:?}", self.log.viewer());
                }
                Output::Room(RoomEvent::Voice(voice)) => self.log.heard(now, &voice),
                Output::Refused(_) => self.log.note(now, Note::Refused),
                Output::Dropped(_) => self.log.note(now, Note::Dropped),
                Output::Standby(relay) => self.log.note(now, Note::Standby(relay.0 as usize)),
                Output::Room(_)
                | Output::Waiting
                | Output::Ended
                | Output::Take(_)
                | Output::Replay(_)
                | Output::Uplink(_) => {}
            }
        }
        let own = self.participant.as_ref().map_or(Time::NEVER, |it| it.deadline());
        let own = own.min(self.next_look).min(self.leave);
        self.deadline = self.clock.truth(self.viewer.deadline()).min(own).max(self.join);
    }
}

impl Machine for ViewerActor {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if now < self.leave {
            if let (Event::Message(Message::Welcome { relay }), Some(_)) = (&event, self.edge) {
                self.log.note(now, Note::Welcome(relay.0 as usize));
            }
            self.viewer.handle(self.clock.local(now), conn, event, net);
            self.record(now);
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.deadline {
            return;
        }
        if now >= self.leave {
            (self.deadline, self.edge) = (Time::NEVER, None);
            return self.viewer.leave(net);
        }
        if now >= self.next_look {
            self.look(now);
        }
        if let Some(participant) = &mut self.participant {
            let sent = participant.wake([now, self.clock.local(now)], &mut self.viewer, net);
            self.stop = sent.or(self.stop);
        }
        self.viewer.wake(self.clock.local(now), net);
        self.record(now);
    }

    fn deadline(&self) -> Time {
        self.deadline
    }

    fn prefetch(&self) {
        self.log.prefetch();
        self.viewer.prefetch();
        self.head.prefetch(self.next_look);
    }
}
