//! The cluster under test: injects its faults, and measures what its relays use.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::SystemTime;

use panorelay_node::http::Client;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_node::recording::read_sync_log;
use panorelay_node::relay::RelayStatus;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::{Rate, TimeDelta};
use rayon::prelude::*;

use super::options::Relays;
use super::read_back::{enter_sync_log, hear};
use super::usage::Usage;
use crate::histogram::Histogram;
use crate::history::{Cost, Run};
use crate::population::Population;
use crate::scenario::FaultKind;

/// How long a relay on another machine gets to answer.
const WITNESS_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// The relays of one run. Faults and cost apply only to a local cluster; an external one gets its
/// faults from its operator.
#[derive(Default)]
pub(super) struct ClusterUnderTest {
    members: Vec<Member>,
    local: Option<LocalCluster>,
    witnesses: Vec<(SocketAddr, Client)>,
    /// What each relay's present process has used. For an external cluster, one entry for each
    /// witness.
    accounts: Vec<Account>,
    measuring: bool,
    cost: Cost,
    /// How long packets waited for their shards.
    waits: Histogram,
    errors: Vec<String>,
}

/// A process's totals when they were last read, and what has been done to it.
#[derive(Clone, Default)]
struct Account {
    cpu_s: f64,
    waits_us: BTreeMap<u32, u64>,
    paused: bool,
    /// Whether a fault has been injected that may end the process, so that its exit is no crash.
    doomed: bool,
}

impl ClusterUnderTest {
    /// Starts the cluster, unless it is running already.
    pub fn open(population: &Population, relays: &Relays) -> io::Result<Self> {
        match relays {
            Relays::Local { program, folder, strategy } => {
                let spec = &population.scenario.cluster;
                let strategy = format!("--strategy={strategy:?}").to_lowercase();
                let floor = format!("--floor={:?}", spec.floor).to_lowercase();
                let mut arguments = vec![strategy.into(), floor.into()];
                if relays.take_joined_packets(population) {
                    arguments.push("--set=transport.receive_offload=false".into());
                }
                let local = LocalCluster::start(Plan {
                    threads: spec.threads,
                    zones: spec.zones,
                    egress: Rate::mbps(spec.egress_mbps),
                    arguments,
                    ..Plan::new(program.clone(), folder.clone(), spec.relays)
                })?;
                let (members, accounts) =
                    (local.members().to_vec(), vec![Account::default(); spec.relays]);
                Ok(Self { members, local: Some(local), accounts, ..Self::default() })
            }
            Relays::Running { entries, witnesses, trust, token } => {
                let member = |entry: &SocketAddr| {
                    Member::new(RelayId::default(), entry.ip(), vec![entry.port()], Rate::ZERO)
                };
                let members = entries.iter().map(member).collect();
                let client =
                    Client { trust: trust.clone(), token: token.clone(), timeout: WITNESS_TIMEOUT };
                let accounts = vec![Account::default(); witnesses.len()];
                let witnesses =
                    witnesses.iter().map(|&witness| (witness, client.clone())).collect();
                Ok(Self { members, witnesses, accounts, ..Self::default() })
            }
        }
    }

    /// Where clients may enter.
    pub fn members(&self) -> Vec<Member> {
        self.members.clone()
    }

    /// Reads what every relay has used, and notices any that has crashed. Quick.
    pub fn watch(&mut self) {
        let Some(local) = &mut self.local else { return };
        for (relay, account) in self.accounts.iter_mut().enumerate() {
            if !local.is_running(relay) {
                if !std::mem::replace(&mut account.doomed, true) {
                    let log = local.log(relay);
                    let panic = log.rfind("panicked").map(|start| &log[start..]);
                    let words = panic.or(log.lines().last()).unwrap_or_default();
                    self.errors.push(format!("relay {relay} ended by itself: {}", words.trim()));
                }
            } else if let Some(Usage { cpu_s, peak_mib }) = Usage::of(local.pid(relay)) {
                let used_s = cpu_s - std::mem::replace(&mut account.cpu_s, cpu_s);
                self.cost.relay_cpu_s += if self.measuring { used_s } else { 0.0 };
                self.cost.relay_peak_mib = self.cost.relay_peak_mib.max(peak_mib);
            }
        }
    }

    /// Collects a relay's histogram of packet waits, which would be lost if it were killed.
    pub fn settle(&mut self, relay: usize) {
        let awake = self.local.as_ref().filter(|_| !self.accounts[relay].paused);
        if let Some(Ok(status)) = awake.map(|local| local.status(relay)) {
            self.enter_waits(relay, &status);
        }
    }

    fn enter_waits(&mut self, account: usize, status: &RelayStatus) {
        let account = &mut self.accounts[account];
        let mut waits_us = BTreeMap::new();
        for (&wait_us, count) in status.shards.iter().flat_map(|shard| &shard.waits_us) {
            *waits_us.entry(wait_us).or_default() += count;
        }
        let before = std::mem::replace(&mut account.waits_us, waits_us);
        for (wait_us, count) in account.waits_us.iter().filter(|_| self.measuring) {
            let more = count.saturating_sub(before.get(wait_us).copied().unwrap_or(0));
            self.waits.record_many(TimeDelta((*wait_us).into()), more);
        }
    }

    /// Begins or ends the period that is measured.
    pub fn measure(&mut self, measuring: bool) {
        (0..self.accounts.len()).for_each(|relay| self.settle(relay));
        let ask = |(witness, client): &(SocketAddr, Client)| {
            serde_json::from_str(&client.get_blocking(*witness, "/status/relay").ok()?).ok()
        };
        let statuses: Vec<Option<RelayStatus>> = self.witnesses.par_iter().map(ask).collect();
        for (account, status) in statuses.iter().enumerate() {
            status.iter().for_each(|status| self.enter_waits(account, status));
        }
        self.watch();
        self.measuring = measuring;
    }

    pub fn strike(&mut self, kind: FaultKind, relay: usize) -> io::Result<()> {
        let Some(local) = &mut self.local else { return Ok(()) };
        let account = &mut self.accounts[relay];
        account.paused |= kind == FaultKind::Pause;
        account.doomed |= !matches!(kind, FaultKind::Pause | FaultKind::Isolate);
        match kind {
            FaultKind::Kill => local.kill(relay),
            FaultKind::Wipe => local.wipe(relay),
            FaultKind::Pause => local.pause(relay),
            FaultKind::Isolate if account.doomed => local.isolate(relay).or(Ok(())),
            FaultKind::Isolate => local.isolate(relay),
            FaultKind::Drain => local.drain(relay),
        }
    }

    pub fn recover(&mut self, kind: FaultKind, relay: usize) -> io::Result<()> {
        let Some(local) = &mut self.local else { return Ok(()) };
        let account = &mut self.accounts[relay];
        match kind {
            FaultKind::Pause => {
                account.paused = false;
                local.resume(relay)
            }
            FaultKind::Isolate if account.doomed => local.rejoin(relay).or(Ok(())),
            FaultKind::Isolate => local.rejoin(relay),
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Drain => {
                *account = Account::default();
                local.restart(relay)
            }
        }
    }

    pub fn stop_catalog(&mut self) {
        self.local.iter_mut().for_each(LocalCluster::stop_catalog);
    }

    pub fn start_catalog(&mut self, is_lost: bool) -> io::Result<()> {
        let Some(local) = &mut self.local else { return Ok(()) };
        local.plan().catalog().filter(|_| is_lost).map(std::fs::remove_dir_all).transpose()?;
        local.start_catalog()
    }

    /// Stops the cluster, enters what it used in the history, and returns a line for each thing
    /// that went wrong.
    pub fn close(mut self, run: &mut Run, began: SystemTime) -> io::Result<Vec<String>> {
        if let Some(local) = &mut self.local {
            local.dismiss();
            for relay in 0..self.accounts.len() {
                let log = read_sync_log(&local.plan().sync_log(relay))?;
                enter_sync_log(relay, &log, began, &mut run.cameras);
            }
        }
        let recorded = run.scenario.calls.iter().any(|calls| calls.record.is_on());
        for (witness, client) in self.witnesses.iter().filter(|_| recorded) {
            if let Err(error) = hear((*witness, client), began, &mut run.cameras) {
                let error =
                    format!("no sync log from {witness}, so its saves count as early: {error}");
                self.errors.push(error);
            }
        }
        run.cost = self.cost;
        // A report is late by what the driver added and by what it then waited. The two are not
        // known for the same report, so every one is charged the driver's 99th percentile.
        let driver = run.lateness.percentile(99);
        self.waits.spans().for_each(|(wait, count)| run.gaze_lag.record_many(wait + driver, count));
        Ok(self.errors)
    }
}
