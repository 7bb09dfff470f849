//! Relays that start, stop, lose their disks, and come onto the member list or off it.

use std::sync::Arc;

use panorelay_proto::member::Member;
use panorelay_proto::recording::DiskId;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_recorder::{ArchiveEvent, DiskEvent, Handover, MemoryDisk, Recorder, Survey, Unread};

use super::Site;

impl Site {
    /// A relay's process stands still for a while. What reaches it in the first half second waits in
    /// its socket, and the rest is lost.
    pub fn pause(&mut self, relay: usize, meanwhile: impl FnOnce(&mut Self)) {
        let recorder = self.relays[relay].recorder.take();
        self.paused = Some((relay, self.now + TimeDelta::ms(500), Vec::new()));
        meanwhile(self);
        self.wires.flying.extend(self.paused.take().unwrap().2);
        self.relays[relay].recorder = recorder;
    }

    /// Has a relay hand its takes over, and says how far it has got.
    pub fn hand_over(&mut self, relay: usize) -> Handover {
        self.relays[relay].recorder.as_mut().unwrap().hand_over(self.now, self.wires.of(relay))
    }

    pub fn kill(&mut self, relay: usize) {
        self.relays[relay].recorder = None;
        self.wires.forget(relay);
    }

    pub fn start(&mut self, relay: usize) {
        self.start_unlisted(relay);
        self.relays[relay].recorder.as_mut().unwrap().set_members(self.members.clone());
    }

    /// Starts a relay that has yet to be given the member list.
    pub fn start_unlisted(&mut self, relay: usize) {
        let events = self.relays[relay].disk.boot();
        self.start_with(relay, events);
    }

    /// Starts a relay whose disk can read no take at first, and says so.
    pub fn start_unread(&mut self, relay: usize, unread: Unread) {
        let [named, _] = self.relays[relay].disk.boot();
        self.start_with(
            relay,
            [named, DiskEvent::Reloaded(Vec::new(), unread), DiskEvent::Loaded(Vec::new())],
        );
        self.give_list(relay, self.members.len());
    }

    fn start_with(&mut self, relay: usize, events: impl IntoIterator<Item = DiskEvent>) {
        self.kill(relay);
        let boot = self.next_serial();
        let mut recorder =
            Recorder::new(self.now, &self.members[relay], self.authority.clone(), boot);
        recorder.set_egress(Rate::mbps(100.0));
        recorder.set_redundancy(self.redundancy);
        recorder.set_archive(self.archive_mode);
        self.relays[relay].recorder = Some(recorder);
        events.into_iter().for_each(|event| self.tell(relay, event));
    }

    pub fn start_all(&mut self) {
        (0..self.members.len()).for_each(|relay| self.start(relay));
    }

    /// A relay's process ends in order, and closes its connections.
    pub fn exit(&mut self, relay: usize) {
        self.wires.hang_up(relay);
        self.kill(relay);
    }

    /// A relay dies, and is given a new disk.
    pub fn wipe(&mut self, relay: usize) {
        self.kill(relay);
        self.relays[relay].disk = MemoryDisk::new(DiskId(self.next_serial()));
    }

    /// These relays come back at once, with new disks.
    pub fn replace_disks(&mut self, relays: &[usize]) {
        relays.iter().for_each(|&relay| self.wipe(relay));
        relays.iter().for_each(|&relay| self.start(relay));
    }

    /// Has a relay's disk say something.
    pub fn tell(&mut self, relay: usize, event: DiskEvent) {
        let recorder = self.relays[relay].recorder.as_mut().unwrap();
        recorder.on_disk(self.now, event, self.wires.of(relay));
    }

    /// Tells a recorder who has signed in at its archive.
    pub fn survey(&mut self, relay: usize, survey: Survey) {
        let recorder = self.relays[relay].recorder.as_mut().unwrap();
        recorder.on_archive(self.now, ArchiveEvent::Surveyed(Ok(survey)), self.wires.of(relay));
    }

    /// Gives every running relay a new member list.
    pub fn set_members(&mut self, members: Arc<[Member]>) {
        self.members = members;
        let recorders = self.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.set_members(self.members.clone()));
    }

    /// Gives one relay a list of the first so many members.
    pub fn give_list(&mut self, relay: usize, members: usize) {
        let list = self.members[..members].into();
        self.recorder(relay).set_members(list);
    }

    /// Changes a relay's entry in the member list.
    pub fn relist(&mut self, relay: usize, change: impl FnOnce(&mut Member)) {
        let mut members = self.members.to_vec();
        change(&mut members[relay]);
        self.set_members(members.into());
    }

    /// As a relay is listed once it has left etcd, in order or not.
    pub fn list_as_gone(&mut self, relay: usize) {
        self.relist(relay, |it| (it.draining, it.capacity) = (true, Rate::ZERO));
    }

    /// The last relay stops while it is listed as draining.
    pub fn drain_last(&mut self) {
        self.kill(self.members.len() - 1);
        self.relist(self.members.len() - 1, |it| it.draining = true);
    }

    /// Takes the last relay off the member list.
    pub fn unlist_last(&mut self) {
        self.set_members(self.members[..self.members.len() - 1].into());
    }
}
