//! The simulated store that holds the catalog, with its latency and its faults.

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use panorelay_catalog::Status;
use panorelay_catalog::admin::Overview;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{Applied, MemoryStore, Op, Outcome, Reply, Request, StoreError};

use super::faults::Ailment;
use super::regions::Regions;
use super::relay::Relay;
use crate::population::stream;
use crate::scenario::{CatalogFault, CatalogFaultKind, Scenario};

/// How long a request takes to be carried out, evenly drawn: one that three members must sync, and one
/// that only reads.
const WRITE_US: Range<i64> = 2000..20_000;
const READ_US: Range<i64> = 500..3000;
/// How long a relay waits for an answer that never comes.
const TIMEOUT_US: Range<i64> = 500_000..1_500_000;
/// How long after it was sent a request that the relay has given up on may still land.
const LATE_US: Range<i64> = 500_000..8_000_000;

/// The cluster's id.
const ID: u64 = 1;

/// One thread of one run of a relay.
#[derive(Clone, Copy)]
struct Asker {
    relay: usize,
    process: u32,
    port: usize,
}

enum Step {
    /// Carry a request out, and answer whoever still waits for it.
    Do(Request, Option<Asker>),
    Answer(Asker, Reply),
    /// Take the backup for the fault with this number.
    BackUp(usize),
    /// The fault with this number ends.
    ComeBack(usize),
}

/// The store of one run. It is in the first region.
pub struct Store {
    contents: MemoryStore,
    faults: Vec<(Range<Time>, CatalogFault)>,
    backups: BTreeMap<usize, MemoryStore>,
    steps: BTreeMap<Time, Vec<Step>>,
    /// Sabotage: listings leave out what has lately been written.
    lies: bool,
    regions: Regions,
    rng: Rng,
}

impl Store {
    pub fn new(scenario: &Scenario, lies: bool) -> Self {
        let faults = scenario.catalog_faults().map(|(during, fault)| (during, fault.clone()));
        let mut store = Self {
            contents: MemoryStore::default(),
            faults: faults.collect(),
            backups: BTreeMap::new(),
            steps: BTreeMap::new(),
            lies,
            regions: Regions::of(&scenario.cluster),
            rng: stream(scenario.seed, "store", 0),
        };
        store.found();
        for (number, (during, fault)) in scenario.catalog_faults().enumerate() {
            if fault.kind == CatalogFaultKind::Restore {
                store
                    .plan(during.start - TimeDelta::secs(fault.backup_age_s), Step::BackUp(number));
            }
            store.plan(during.end, Step::ComeBack(number));
        }
        store
    }

    /// Does what `panorelay catalog init` does.
    fn found(&mut self) {
        self.run(&Overview::default().init([ID, 0], 0).expect("the store is empty"));
    }

    /// Takes the relays' new requests, and does what is due.
    pub fn step(&mut self, now: Time, relays: &mut [Relay]) {
        for (index, relay) in relays.iter_mut().enumerate() {
            for (port, request) in relay.store_requests() {
                self.accept(
                    now,
                    Asker { relay: index, process: relay.process, port },
                    relay,
                    request,
                );
            }
        }
        while let Some(due) = self.steps.first_entry().filter(|due| *due.key() <= now) {
            for step in due.remove() {
                match step {
                    Step::Do(request, asker) => self.carry_out(now, &request, asker),
                    Step::Answer(asker, reply) if relays[asker.relay].process == asker.process => {
                        relays[asker.relay].answer_store(asker.port, reply);
                    }
                    Step::Answer(..) => {}
                    Step::BackUp(number) => {
                        drop(self.backups.insert(number, self.contents.clone()))
                    }
                    Step::ComeBack(number) => self.come_back(now, number),
                }
            }
        }
    }

    /// Does what `panorelay catalog remove-relay` does.
    pub fn remove_relay(&mut self, relay: usize) {
        if let Ok(ops) = self.overview().remove_relay(RelayId(relay as u32)) {
            self.run(&ops);
        }
    }

    /// What `panorelay status` would say of the catalog.
    pub fn status(&mut self) -> Status {
        self.overview().status()
    }

    fn overview(&mut self) -> Overview {
        Overview::read(self.run(&Overview::ops())).expect("only this release has written here")
    }

    fn run(&mut self, ops: &[Op]) -> Applied {
        self.contents.transact(ops).expect("every request is within the store's limits")
    }

    fn fault_at(&self, now: Time) -> Option<(Time, CatalogFaultKind)> {
        let (during, fault) = self.faults.iter().find(|(during, _)| during.contains(&now))?;
        Some((during.end, fault.kind))
    }

    fn accept(&mut self, now: Time, asker: Asker, relay: &Relay, request: Request) {
        let usual = if request.ops.iter().any(Op::may_write) { WRITE_US } else { READ_US };
        let done = now + self.regions.delay_to_first(asker.relay) + TimeDelta(self.rng.i64(usual));
        let (lands, is_answered) = match (self.fault_at(now), self.rng.u8(..6)) {
            _ if relay.cut.outbound.relays => (None, false),
            _ if relay.ailment == Some(Ailment::CutFromCatalog) => (None, false),
            _ if relay.cut.inbound.relays => (Some(done), false),
            (Some((over, CatalogFaultKind::Election)), 0..3) => (Some(over.max(done)), true),
            (Some((_, CatalogFaultKind::Flaky)), 0) => (None, false),
            (Some((_, CatalogFaultKind::Flaky)), 1) => (Some(done), false),
            (Some((_, CatalogFaultKind::Flaky)), 2) => {
                (Some(now + TimeDelta(self.rng.i64(LATE_US))), true)
            }
            _ => (Some(done), true),
        };
        let gives_up = done + TimeDelta(self.rng.i64(TIMEOUT_US));
        let is_answered = is_answered && lands < Some(gives_up);
        if !is_answered {
            self.plan(gives_up, Step::Answer(asker, unavailable(&request)));
        }
        if let Some(lands) = lands {
            self.plan(lands, Step::Do(request, is_answered.then_some(asker)));
        }
    }

    fn carry_out(&mut self, now: Time, request: &Request, asker: Option<Asker>) {
        let (reply, wait_us) = match self.fault_at(now) {
            None | Some((_, CatalogFaultKind::Flaky)) => {
                let mut applied = self.run(&request.ops);
                if self.lies {
                    hide_recent_entries(&mut applied);
                }
                (Reply { id: request.id, result: Ok(applied) }, 0)
            }
            Some((_, CatalogFaultKind::Election)) => {
                (unavailable(request), self.rng.i64(TIMEOUT_US))
            }
            Some(_) => (unavailable(request), self.rng.i64(0..TIMEOUT_US.end)),
        };
        if let Some(asker) = asker {
            let arrives = now + TimeDelta(wait_us) + self.regions.delay_to_first(asker.relay);
            self.plan(arrives, Step::Answer(asker, reply));
        }
    }

    fn come_back(&mut self, now: Time, number: usize) {
        let fault = self.faults[number].1.clone();
        tracing::debug!("{now} the store is back from {fault:?}");
        if matches!(fault.kind, CatalogFaultKind::Lose | CatalogFaultKind::Restore) {
            self.contents = self.backups.remove(&number).unwrap_or_default();
        } else if fault.kind != CatalogFaultKind::Flaky {
            self.contents.restart();
        }
        if self.overview().ids().is_empty() {
            // The operator runs `panorelay catalog restore`, and leaves it to the relays to remember each other.
            let random = [ID, number as u64 + 1];
            let ops = self.overview().restore(&[ID].into(), &Default::default(), random);
            self.run(&ops.expect("the store is empty"));
        }
        if fault.rebuild {
            let ops = self.overview().rebuild(self.rng.u64(..));
            self.run(&ops);
        }
    }

    fn plan(&mut self, at: Time, step: Step) {
        self.steps.entry(at).or_default().push(step);
    }
}

fn unavailable(request: &Request) -> Reply {
    Reply { id: request.id, result: Err(StoreError::Unavailable("it gave no answer".into())) }
}

fn hide_recent_entries(Applied { revision, outcomes, .. }: &mut Applied) {
    for outcome in outcomes {
        if let Outcome::Listed(page) = outcome {
            page.entries.retain(|entry| entry.revision.0 + 20 < revision.0);
        }
    }
}
