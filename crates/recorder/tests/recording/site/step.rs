//! One step of time: messages arrive, the camera films, and each relay has a turn.

use panorelay_proto::machine::{ConnId, Event, Machine};
use panorelay_proto::recording::RecorderMessage;
use panorelay_proto::unit::{Header, Unit};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Message;
use panorelay_recorder::{ArchiveRequest, DiskRequest, MemoryArchive};
use panorelay_store::{Op, Outcome, Reply, StoreError};
use std::sync::Arc;

use super::{CAMERA, OPERATOR, Site, take, unit};

const STEP: TimeDelta = TimeDelta::ms(10);

fn bytes(outcomes: &[Outcome]) -> usize {
    let of = |outcome: &Outcome| match outcome {
        Outcome::Got(entry) => entry.iter().map(|it| it.value.len()).sum(),
        Outcome::Listed(page) => page.entries.iter().map(|it| it.value.len()).sum(),
        Outcome::Then(outcomes) | Outcome::Otherwise(outcomes) => bytes(outcomes),
        Outcome::Written => 0,
    };
    outcomes.iter().map(of).sum()
}

impl Site {
    pub(super) fn step(&mut self) {
        self.now += STEP;
        let mut due = self.held_up.as_mut().map(std::mem::take).unwrap_or_default();
        due.retain(|(conn, _)| self.wires.ends.contains_key(&ConnId(conn.0 ^ 1)));
        due.extend(self.delayed.extract_if(.., |it| it.0 <= self.now).map(|it| it.1));
        for flying in std::mem::take(&mut self.wires.flying) {
            match self.delay_to(flying.0) {
                TimeDelta::ZERO => due.push(flying),
                delay => self.delayed.push((self.now + delay, flying)),
            }
        }
        due.into_iter().for_each(|(conn, event)| self.deliver(conn, event));
        self.film();
        (0..self.relays.len()).for_each(|relay| self.give_turn(relay));
        if let Some(operator) = &mut self.operator {
            operator.wake(self.now, self.wires.of(OPERATOR));
        }
    }

    fn delay_to(&self, conn: ConnId) -> TimeDelta {
        match [conn, ConnId(conn.0 ^ 1)].map(|end| self.wires.ends.get(&end)) {
            [Some(&OPERATOR), Some(&relay)] | [Some(&relay), Some(&OPERATOR)] => {
                self.relays[relay].operator_delay
            }
            _ => TimeDelta::ZERO,
        }
    }

    fn deliver(&mut self, conn: ConnId, event: Event<'static>) {
        let Some(event) = self.carry(conn, event) else { return };
        let Some(&node) = self.wires.ends.get(&conn) else { return };
        if let Some((_, full_at, socket)) = self.paused.as_mut().filter(|it| it.0 == node) {
            return socket.extend((self.now < *full_at).then_some((conn, event)));
        }
        let is_from_relay = self.wires.ends.get(&ConnId(conn.0 ^ 1)) < Some(&CAMERA);
        if is_from_relay && self.relays.get(node).is_some_and(|relay| relay.deaf) {
            return;
        }
        self.received_by_first += usize::from(node == 0 && conn.0.is_multiple_of(2));
        if let Event::Message(Message::Recording(note)) = &event {
            self.found_by_operator += usize::from(matches!(**note, RecorderMessage::Found(_)));
            self.comparisons += usize::from(matches!(**note, RecorderMessage::Follow { .. }));
        }
        if matches!(event, Event::Closed) {
            self.wires.ends.remove(&conn);
        }
        let machine: Option<&mut dyn Machine> = match node {
            CAMERA => self.uploader.as_mut().map(|it| it as _),
            OPERATOR => self.operator.as_mut().map(|it| it as _),
            relay => self.relays[relay].recorder.as_mut().map(|it| it as _),
        };
        match machine {
            Some(machine) => machine.handle(self.now, conn, event, self.wires.of(node)),
            None if node == OPERATOR && self.pestering => {
                if let Event::Message(Message::Recording(message)) = event
                    && let RecorderMessage::Deleted(answer) = *message
                {
                    self.deletions_answered.push(answer);
                }
            }
            None => self.wires.forget(node),
        }
    }

    fn give_turn(&mut self, node: usize) {
        let (now, relay, net) = (self.now, &mut self.relays[node], self.wires.of(node));
        let Some(recorder) = &mut relay.recorder else { return };
        // The store answers one step after it is asked.
        let is_answered = (now.0 / STEP.0) % relay.catalog_pace == 0;
        for request in if is_answered { recorder.store_requests().collect() } else { vec![] } {
            let reply = match self.catalog_down || relay.catalog_down {
                true => Reply {
                    id: request.id,
                    result: Err(StoreError::Unavailable("it is down".into())),
                },
                false => self.store.answer(&request),
            };
            let lists_call = |op: &Op| matches!(op, Op::List(it) if it.prefix == "takes/hall,");
            if request.ops.iter().any(lists_call) {
                self.catalog_bytes_read +=
                    reply.result.as_ref().map_or(0, |it| bytes(&it.outcomes));
            }
            recorder.on_store(now, reply, net);
        }
        if recorder.deadline() <= now {
            recorder.wake(now, net);
        }
        let mut requests =
            if relay.disk_stuck { vec![] } else { recorder.disk_requests().collect() };
        requests.retain(|request| !relay.syncs_stuck || !matches!(request, DiskRequest::Sync));
        for event in requests.into_iter().filter_map(|request| relay.disk.serve(request)) {
            recorder.on_disk(now, event, net);
        }
        for request in Vec::from_iter(recorder.archive_requests()) {
            if let ArchiveRequest::Upload(upload) = &request {
                self.uploaded_frames += upload.frames.len();
                self.continued_uploads += usize::from(upload.continues);
            }
            if let ArchiveRequest::Check(_, frames) = &request {
                self.checks.extend(frames.first().map(|first| (first, frames.len())));
            }
            let archive = relay.own_archive.as_mut().unwrap_or(&mut self.archive);
            let event = match self.archive_down || relay.archive_down {
                true => MemoryArchive::refuse(request),
                false => archive.serve(request, &relay.disk),
            };
            recorder.on_archive(now, event, net);
        }
    }

    pub(super) fn reaches(&self, one: usize, other: usize) -> bool {
        self.apart.contains(&one) == self.apart.contains(&other)
            && !self.cuts.iter().any(|cut| *cut == [one, other] || *cut == [other, one])
    }

    /// What arrives now of an event, given the faults between its two ends.
    fn carry(&mut self, conn: ConnId, event: Event<'static>) -> Option<Event<'static>> {
        let ends = [conn, ConnId(conn.0 ^ 1)].map(|end| self.wires.ends.get(&end).copied());
        let [Some(to), Some(from)] = ends else { return Some(event) };
        if from == OPERATOR && self.now < self.relays[to].ignores_operator_until
            || from < CAMERA
                && self.relays.get(to).is_some_and(|it| self.now < it.ignores_relays_until)
        {
            self.wires.flying.push_back((conn, event));
            return None;
        }
        let tamper = self.relays.get(from).and_then(|it| it.tamper).filter(|_| to == OPERATOR);
        match (event, tamper) {
            (Event::Message(message), Some(tamper)) => Some(tamper(message)),
            (event, _) if self.reaches(from, to) => Some(event),
            (event, _) => {
                self.held_up.as_mut()?.push((conn, event));
                None
            }
        }
    }

    fn film(&mut self) {
        let Some(uploader) = &mut self.uploader else { return };
        let mut sent = Vec::new();
        if self.filming && self.now.0 % take().frame_interval().0 == 0 {
            for unit in take().tracks().map(|track| unit(track, self.frames)) {
                let checksum = unit.header.checksum ^ self.scene;
                let unit =
                    Arc::new(Unit::hollow(Header { take: self.key.take, checksum, ..unit.header }));
                uploader.push(self.now, &unit);
                let reached = self.homes.iter().take(if self.trunk { 2 } else { 1 });
                sent.extend(reached.map(|&home| (home, unit.clone())));
            }
            uploader.note_capture(self.frames, self.now);
            self.frames += 1;
        }
        for (index, &home) in self.homes.iter().enumerate().take(if self.helping { 2 } else { 1 }) {
            let room = Some(self.backlog_bytes).filter(|&it| it > 0);
            let backlog = room.map(|it| uploader.backlog(self.now, index, STEP, it));
            sent.extend(backlog.into_iter().flatten().map(|unit| (home, unit)));
        }
        for (home, unit) in sent.into_iter().filter(|_| self.uplink) {
            if let Some(recorder) = &mut self.relays[home].recorder {
                recorder.record(self.now, self.key.call.clone(), uploader.key().camera, unit);
            }
        }
        uploader.wake(self.now, self.wires.of(CAMERA));
        self.outputs.extend(uploader.outputs());
    }
}
