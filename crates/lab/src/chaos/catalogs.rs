//! Recordings in several zones, which are read while zones and disks fail and while the catalog's store
//! is out of reach, unreliable, lost or restored.
//!
//! Relays fail one zone at a time, with time for repair in between, and the store fails at any time. So
//! nothing excuses the loss of a saved frame, not even the failure of both its first holders.

use std::ops::Range;

use panorelay_proto::units::{Time, TimeDelta};

use super::draw::{APART_S, Dice, TAIL_S};
use super::stalls::lacks_second_zone;
use crate::history::CameraLog;
use crate::population::{ClientId, Population, stream};
use crate::scenario::{
    self, Calls, CatalogFault, CatalogFaultKind, Cluster, Event, Fault, FaultKind, Record,
    Scenario, Target, moment,
};
use crate::sim::{ArchiveOptions, EarlyRead, History, InjectedFault, Options};

/// A frame that two disks hold is confirmed this soon after any trouble has ended.
const CONFIRMED_WITHIN: TimeDelta = TimeDelta::ms(2000);

/// The population and the options that a seed stands for. Unless it `is_busy`, its calls are few and light.
pub fn draw(seed: u64, is_busy: bool) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "catalogs", 0));
    let count = if is_busy { dice.pick([1, 2, 3]) } else { dice.pick([1, 1, 2, 3]) };
    let calls: Vec<_> = (0..count).map(|_| dice.small_recorded_calls(is_busy)).collect();
    let (zones, relays) =
        dice.pick([(1, 2), (1, 3), (1, 5), (2, 4), (3, 3), (3, 6), (3, 6), (3, 8)]);
    let egress_mbps = 40.0 * calls.iter().map(|calls| calls.camera.top_mbps).sum::<f64>();
    let cluster = Cluster { relays, zones, threads: 1, egress_mbps, ..Cluster::default() };
    let (name, duration_s, events) =
        (format!("chaos {seed}"), dice.between(10.0, 36.0), Vec::new());
    let mut scenario = Scenario { name, seed, duration_s, warmup_s: 0.0, cluster, calls, events };
    let archive = dice.chance(0.25).then(ArchiveOptions::default);
    let mut options = Options { archive, awaits_repair: true, ..Options::default() };
    dice.zone_faults(&mut scenario, &mut options);
    dice.catalog_faults(&mut scenario);
    dice.reads(&scenario, &mut options);
    let mut population = Population::new(scenario, None).expect("every draw is a valid scenario");
    dice.upsets(&mut population, &mut options);
    (population, options)
}

impl Dice {
    fn small_recorded_calls(&mut self, is_busy: bool) -> Calls {
        let mut calls = self.light_calls(1.0);
        calls.record = self.pick([Record::Top, Record::Fit]);
        (calls.camera.projection, calls.camera.grid) = (Calls::default().camera.projection, [2, 1]);
        calls.camera.top_mbps = 3.0;
        if !is_busy {
            (calls.camera.top_mbps, calls.camera.fps) = (2.0, self.pick([15.0, 15.0, 30.0]));
            calls.viewers = scenario::Range::exactly(self.pick([0.0, 0.0, 1.0]));
        }
        calls.camera.uplink.mbps = Some(scenario::Range::exactly(20.0));
        calls
    }

    /// Failures of one zone or one relay at a time. Only one may last, and only if two zones remain.
    fn zone_faults(&mut self, scenario: &mut Scenario, options: &mut Options) {
        use FaultKind::{Drain, Isolate, Kill, Pause, Wipe};
        let (cluster, mut at_s) = (scenario.cluster.clone(), self.between(1.0, 8.0));
        while at_s < scenario.duration_s - TAIL_S {
            let (index, call) =
                (self.0.usize(..cluster.relays), self.0.usize(..scenario.calls.len()));
            let is_zone = cluster.zones > 1 && self.chance(0.7);
            let fixed =
                if is_zone { Target::Zone(cluster.zone_of(index)) } else { Target::Index(index) };
            let kind = self.pick([Kill, Kill, Pause, Isolate, Wipe, Wipe, Drain]);
            if cluster.zones != 2 && cluster.relays > 2 && self.chance(0.2) {
                scenario
                    .events
                    .push(Event::of_fault(at_s, Fault { kind, relay: fixed, for_s: None }));
                return;
            }
            let for_s = self.between(0.1, 10.0);
            if self.chance(0.15) {
                let (age, span) = (self.span(0.5, 10.0), TimeDelta::secs(for_s));
                let rollback = InjectedFault::RollBack { relay: index, age, span };
                options.injected_faults.push((moment(at_s), rollback));
            } else {
                let any = self.pick([fixed, Target::Ingest(call), Target::Recorder(call)]);
                let relay = if is_zone { fixed } else { any };
                scenario
                    .events
                    .push(Event::of_fault(at_s, Fault { kind, relay, for_s: Some(for_s) }));
            }
            at_s += for_s + APART_S + self.between(0.0, 2.0);
        }
    }

    fn catalog_faults(&mut self, scenario: &mut Scenario) {
        use CatalogFaultKind::{Election, Flaky, Lose, Outage, Restore};
        let relay_faults: Vec<_> = scenario.events.iter().map(|event| event.at_s).collect();
        let mut at_s = self.between(0.0, 8.0);
        while at_s < scenario.duration_s {
            // A machine may have both a relay and a member of the store.
            let next = relay_faults.iter().find(|&&fault_s| fault_s >= at_s);
            at_s = next.filter(|_| self.chance(0.3)).copied().unwrap_or(at_s);
            let kind = self.pick([Outage, Election, Flaky, Lose, Restore]);
            let for_s = self.between(0.1, if kind == Election { 2.0 } else { 8.0 });
            let backup_age_s = if kind == Restore { self.between(0.0, 15.0) } else { 0.0 };
            let rebuild = self.chance(if kind == Restore { 0.5 } else { 0.1 });
            let catalog = Some(CatalogFault { kind, for_s, backup_age_s, rebuild });
            scenario.events.push(Event { at_s, storm: None, fault: None, catalog });
            let longest_gap_s = self.pick([0.3, 8.0, 8.0]);
            at_s += for_s + self.between(0.01, longest_gap_s);
        }
    }

    /// Reads at any time, and just as the store comes back.
    fn reads(&mut self, scenario: &Scenario, options: &mut Options) {
        let mut times: Vec<_> =
            (0..3).map(|_| moment(self.between(1.0, scenario.duration_s))).collect();
        times
            .extend(scenario.catalog_faults().map(|(during, _)| during.end + self.span(-0.2, 0.5)));
        for at in times.into_iter().filter(|at| (Time(0)..scenario.end()).contains(at)) {
            let (call, is_beside_fault) = (self.0.usize(..scenario.calls.len()), self.chance(0.15));
            options.injected_faults.push((at, InjectedFault::Read { call, is_beside_fault }));
        }
    }
}

/// What these trials demand beyond the judge, each with its name and how often it was not met.
pub fn counts(population: &Population, history: &History) -> [(&'static str, u64); 5] {
    let cameras = history.run.cameras.iter();
    let late = cameras.clone().map(|log| late_confirmations(population, history, log));
    [
        ("unread", cameras.map(unread_frames).sum()),
        ("failed_read", history.failed_reads),
        ("failed_early_read", needless_failures(population, history)),
        ("unrepaired", u64::from(!history.catalog.is_clean())),
        ("confirmed_late", late.sum()),
    ]
}

/// How many reads in mid-run failed although they had the catalog when they needed it. A read needs it
/// again only if frames move to the archive meanwhile.
fn needless_failures(population: &Population, history: &History) -> u64 {
    let is_needless = |early: &&EarlyRead| {
        let mut faults = population.scenario.catalog_faults().map(|(during, _)| during);
        let met_fault = faults.any(|it| it.start <= early.until && early.read.at <= it.end);
        let is_excused = early.may_fail || (met_fault && history.archive.dropped > 0);
        !early.is_sure && !is_excused
    };
    history.early_reads.iter().filter(is_needless).count() as u64
}

/// How many saved frames the last read did not return.
fn unread_frames(log: &CameraLog) -> u64 {
    let given = log.read_back.as_ref().map(|read| read.frames()).unwrap_or_default();
    let saved = log.saved.iter().flat_map(|it| it.frames.clone().map(|frame| (it.take, frame)));
    saved.filter(|frame| !given.contains(frame)).count() as u64
}

/// How many frames were held twice, and not confirmed in time although their camera still ran.
fn late_confirmations(population: &Population, history: &History, log: &CameraLog) -> u64 {
    let outage = population.outage(ClientId::Camera(log.call));
    let relay_faults = history.run.faults.iter().map(|fault| {
        // Two relays have no others to turn to, and nor have two zones while a whole one is down.
        let cluster = &population.scenario.cluster;
        let waits =
            cluster.relays == 2 || lacks_second_zone(cluster, &history.run.faults, fault.at);
        fault.at..fault.until.filter(|_| waits).unwrap_or(fault.at) + CONFIRMED_WITHIN
    });
    let mut troubles: Vec<Range<Time>> = population
        .scenario
        .catalog_faults()
        .map(|(during, _)| during)
        .chain(relay_faults)
        .collect();
    troubles.push(outage.start..outage.end + CONFIRMED_WITHIN);
    troubles.sort_by_key(|during| during.start);
    let saved_at: std::collections::BTreeMap<_, _> =
        log.saved.iter().map(|saved| ((saved.take, saved.frames.start), saved.at)).collect();
    let late_of = |(at, take, frames): &(Time, _, Range<u32>)| {
        let extend = |due: Time, during: &Range<Time>| match during.start <= due {
            true => due.max(during.end + CONFIRMED_WITHIN),
            false => due,
        };
        let due = troubles.iter().fold(*at + CONFIRMED_WITHIN, extend);
        let still_ran = log.take(*take).and_then(|take| take.captured.last()) > Some(&due);
        let is_late = |&frame: &u32| saved_at.get(&(*take, frame)).is_none_or(|&at| at > due);
        if still_ran { frames.clone().filter(is_late).count() as u64 } else { 0 }
    };
    log.held.iter().map(late_of).sum()
}
