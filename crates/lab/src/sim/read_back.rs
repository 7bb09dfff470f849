//! After the run: every recording is read back through the cluster, as an operator would.

use panorelay_catalog::State;
use panorelay_proto::member::Member;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_reader::AdminClient;

use super::client::Client;
use super::reader::{EarlyRead, Reader};
use super::script::Script;
use super::world::World;
use crate::actor::read_request;
use crate::history::{CameraLog, Kept, ReadBack};
use crate::link::Link;

/// The longest that cameras may take, after the end, to have their last frames saved.
const FLUSH_TIMEOUT: TimeDelta = TimeDelta::ms(5000);
/// What a healthy archive still lacks after so long is counted as left behind, and so is a rebuild or a
/// repair that is not over.
const CAUGHT_UP_WITHIN: TimeDelta = TimeDelta::ms(60_000);
/// What a read has not brought by then counts as lost.
const LONGEST_READ: TimeDelta = TimeDelta::ms(3_600_000);

impl World<'_> {
    /// Lets the cameras finish and stops them. Returns their logs, with what the disks synced and
    /// what could then be read.
    pub(super) fn read_back(&mut self, script: &mut Script) -> Vec<CameraLog> {
        let population = self.population;
        let recorded: Vec<_> =
            (0..population.calls.len()).filter(|&it| population.spec(it).record.is_on()).collect();
        self.go_on(script, FLUSH_TIMEOUT, |world| {
            recorded.iter().all(|&call| world.cameras[call].host.machine.is_done())
        });
        let mut logs: Vec<_> = self.cameras.drain(..).map(|it| it.host.machine.log).collect();
        for Reader { call, read, has_doubt, may_fail, last_finding_at: until, .. } in
            self.finish_reads(script)
        {
            self.early_reads.push(EarlyRead { call, read, is_sure: !has_doubt, until, may_fail });
        }
        self.let_archive_catch_up(script);
        if !recorded.is_empty() {
            self.let_catalog_catch_up(script);
        }
        let reader = |call| self.reader(call, call, &self.members());
        self.readers = recorded.into_iter().map(reader).collect();
        for Reader { call, read, has_doubt, .. } in self.finish_reads(script) {
            self.failed_reads += u64::from(has_doubt && !logs[call].saved.is_empty());
            logs[call].read_back = Some(read);
        }
        let calls = crate::actor::calls_by_name(population);
        for (index, relay) in self.relays.iter_mut().enumerate() {
            for (at, call, frame) in relay.drive().synced.drain(..) {
                let units = frame.units.iter().map(|unit| (at, index, Kept::of(unit)));
                logs[calls[&call]].synced.extend(units);
            }
        }
        for (at, call, frame) in self.archive.iter_mut().flat_map(|it| it.uploaded.drain(..)) {
            logs[calls[&call]].archived.extend(frame.units.iter().map(|unit| (at, Kept::of(unit))));
        }
        logs
    }

    /// Begins a read in mid-run.
    pub(super) fn read_now(&mut self, call: usize, is_beside_fault: bool) {
        let (number, mut entries) =
            (self.population.calls.len() + self.readers.len(), self.members());
        if let Some(struck) = self.faults.last().filter(|_| is_beside_fault).map(|it| it.relay) {
            let host = self.reader_host(number) as u32;
            for (index, relay) in self.relays.iter_mut().enumerate() {
                relay.place_reader(host, index == struck);
            }
            entries = [self.relays[struck].member.clone()].into();
        }
        let mut reader = self.reader(call, number, &entries);
        reader.host.machine.may_fail = is_beside_fault;
        self.readers.push(reader);
    }

    fn finish_reads(&mut self, script: &mut Script) -> Vec<Reader> {
        self.go_on(script, LONGEST_READ, |world| {
            world.readers.iter().all(|reader| reader.host.machine.operator.is_done())
        });
        self.readers.drain(..).map(|it| it.host.machine).collect()
    }

    /// Waits until the archive has no fault and holds all that is on running relays.
    fn let_archive_catch_up(&mut self, script: &mut Script) {
        let Some(options) = &self.options.archive else { return };
        let well_at = options.faults.iter().map(|(during, _)| during.end).fold(self.now, Time::max);
        self.go_on(script, well_at - self.now, |_| false);
        let deadline = self.now + CAUGHT_UP_WITHIN;
        while let Some(archive) = &mut self.archive {
            archive.audit.unarchived = archive.lacks(&mut self.relays);
            if archive.audit.unarchived == 0 || self.now >= deadline {
                break;
            }
            self.go_on(script, TimeDelta::ms(1000), |_| false);
        }
        if options.wipe_before_reading {
            let members = self.members();
            for relay in self.relays.iter_mut().filter(|relay| relay.is_running()) {
                relay.wipe();
                relay.restart(self.now);
                relay.set_members(&members);
            }
        }
    }

    /// Waits until the store has no fault and the catalog is ready. As an operator would, it removes the
    /// relays that the catalog waits for and that are gone for good.
    fn let_catalog_catch_up(&mut self, script: &mut Script) {
        let ends = self.population.scenario.catalog_faults().map(|(during, _)| during.end);
        // Relays need a moment to notice what the store has come back with.
        let well_at = ends.map(|end| end + TimeDelta::ms(2000)).fold(self.now, Time::max);
        self.go_on(script, well_at - self.now, |_| false);
        let deadline = self.now + CAUGHT_UP_WITHIN;
        while self.now < deadline {
            let status = self.store.status();
            let is_settled = status.is_clean() && script.deadline() == Time::NEVER;
            if status.state == State::Ready && (is_settled || !self.options.awaits_repair) {
                return self.catalog = status;
            }
            let gone = self.faults.iter().filter(|fault| fault.until.is_none()).map(|it| it.relay);
            let missed = if self.options.awaits_repair {
                &(&status.awaited | &status.down) | &status.drained
            } else {
                status.awaited.clone()
            };
            for relay in gone.filter(|&it| missed.contains(&self.relays[it].member.id)) {
                self.store.remove_relay(relay);
            }
            self.catalog = status;
            self.go_on(script, TimeDelta::ms(100), |_| false);
        }
        tracing::debug!("{} the catalog stays {:?}", self.now, self.catalog);
    }

    fn go_on(&mut self, script: &mut Script, longest: TimeDelta, done: impl Fn(&Self) -> bool) {
        let stop = self.now + longest;
        while self.now < stop && !done(self) {
            script.play(self);
            self.advance(script.deadline().min(stop));
        }
    }

    /// Readers' hosts follow the viewers': one for each call, and then those of reads in mid-run.
    fn reader_host(&self, number: usize) -> usize {
        self.relays.len() + self.population.calls.len() + self.viewers.len() + number
    }

    fn reader(&self, call: usize, number: usize, entries: &[Member]) -> Client<Reader> {
        let request = read_request(call, entries, String::new());
        let read = ReadBack { at: self.now, ..ReadBack::default() };
        let reader = Reader {
            call,
            operator: AdminClient::new(self.now, request),
            read,
            has_doubt: false,
            last_finding_at: self.now,
            may_fail: false,
        };
        let link = Link { rtt: self.window, ..Link::default() };
        let host = self.reader_host(number);
        Client::new(host, reader, [link.backward(), link.backward()], Time(0)..Time(0))
    }
}
