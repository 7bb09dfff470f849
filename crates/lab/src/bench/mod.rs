//! The load driver: a scenario's cameras and viewers on real sockets, against real relay processes.
//!
//! A few `worker` threads each run many cameras and viewers, every one a `client` behind its own
//! shaped link. Meanwhile the calling thread injects the scenario's faults and measures what the
//! relays use. Drivers on several machines can share one scenario (`distributed`).

mod client;
mod cluster;
mod distributed;
mod event_queue;
#[cfg(target_os = "linux")]
mod external;
mod options;
mod outbox;
mod part;
mod read_back;
mod run_state;
mod script;
#[cfg(target_os = "linux")]
mod tcp_viewers;
mod usage;
#[cfg(target_os = "linux")]
mod websocket;
mod wheel;
mod worker;
mod worker_clients;

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::time::SystemTime;

use panorelay_node::clock;
use panorelay_proto::units::{Time, TimeDelta};

use self::cluster::ClusterUnderTest;
use self::distributed::Drivers;
pub use self::distributed::Role;
#[cfg(target_os = "linux")]
use self::external::start_programs;
pub use self::options::{Options, Relays};
use self::part::Part;
use self::run_state::RunState;
use self::script::Script;
#[cfg(target_os = "linux")]
use self::tcp_viewers::start_tcp_viewers;
use self::worker::Worker;
use crate::history::{Run, Struck, ViewerLog};
use crate::judge::JudgedShare;
use crate::population::Population;

/// How far ahead the start is set: long enough for a message to reach a driver on any continent.
const NOTICE: TimeDelta = TimeDelta::ms(500);
/// How often progress is reported and the relays' resource use is read.
const WATCH_EVERY: TimeDelta = TimeDelta::ms(100);

/// How far a run has got.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// The run's time.
    pub now: Time,
    /// This driver's viewers that have a relay.
    pub watching: usize,
    /// The faults so far.
    pub faults: &'a [Struck],
}

/// All that the judge needs, and what the driver knows about the run besides.
pub struct History {
    /// What is true of the run as a whole.
    pub run: Run,
    /// Every viewer's log, in order.
    pub viewers: Vec<ViewerLog>,
    /// The viewers that other drivers have judged. Their logs have only notes.
    pub shares: Vec<JudgedShare>,
    /// The share of its time for which the busiest of the drivers' threads had work.
    pub driver_load: f64,
    /// By second of the run, the packets that were late enough to count toward making it void.
    pub overdue: BTreeMap<i64, u64>,
    /// The most by which any other driver's clock can have differed from the leader's.
    pub clock_error: TimeDelta,
    /// A line for each relay that exited without an injected fault, or did not hand over its sync
    /// log, and for each recording that could not be read back.
    pub errors: Vec<String>,
}

/// Runs a scenario in real time, unless `watch` breaks off. A follower's history goes to its
/// leader.
pub fn run(
    population: &Population,
    options: &Options,
    watch: impl FnMut(Progress<'_>) -> ControlFlow<()>,
) -> io::Result<Option<History>> {
    let mut drivers = Drivers::meet(&options.role, &population.scenario)?;
    let mut cluster = ClusterUnderTest::open(population, &options.relays)?;
    let groups = worker_clients::deal(population, options, &cluster.members(), drivers.slice)?;
    let programs = match &options.viewer_command {
        Some(command) => start_programs(population, command, &cluster.members())?,
        #[cfg(target_os = "linux")]
        None if drivers.slice.index == 0 => {
            start_tcp_viewers(population, options, &cluster.members())?
        }
        None => Vec::new(),
    };
    let run_state =
        RunState::new(population, drivers.agree_on_start(|| choose_start(options.start))?);
    if run_state.now() > Time(0) {
        return Err(io::Error::other("the start had passed before the drivers were ready"));
    }
    let mut script = Script::new(&population.scenario);
    let (outboxes, groups): (Vec<_>, Vec<_>) =
        groups.into_iter().map(|it| (it.outbox, (it.clients, it.shared))).unzip();
    let mut part = std::thread::scope(|scope| {
        let end = population.scenario.end();
        let workers = (0..).zip(groups).map(|(place, (clients, shared))| {
            Worker::new(&run_state, &outboxes, place, clients, shared)
        });
        let threads: Vec<_> = workers
            .map(|worker| scope.spawn(move || worker.run(end, population.viewers.len())))
            .collect();
        let run_state = &run_state;
        let programs = programs.into_iter().map(|play| scope.spawn(move || play(run_state)));
        let programs: Vec<_> = programs.collect();
        let directed = direct(run_state, &mut script, &mut cluster, watch);
        let directed = directed.inspect_err(|_| run_state.abandon());
        let mut whole = Part::default();
        for thread in threads {
            whole.merge(thread.join().map_err(|_| io::Error::other("a driver thread failed"))?);
        }
        for thread in programs {
            whole.merge(thread.join().map_err(|_| io::Error::other("a link's thread failed"))??);
        }
        outboxes.iter().for_each(|outbox| whole.merge(outbox.hand_in()));
        directed.map(|()| whole)
    })?;
    let (late_p99_ms, busiest_thread) = (part.lateness.percentile(99).as_ms(), part.load);
    tracing::debug!(slice = drivers.slice.index, late_p99_ms, busiest_thread, "played");
    part.failed_reads = read_back::read_back(
        population,
        (&options.relays, &cluster.members()),
        run_state.now(),
        &mut part.cameras,
    )?;
    let Some(mut part) = drivers.gather(population, part)? else { return Ok(None) };
    part.cameras.sort_by_key(|log| log.call);
    part.viewers.sort_by_key(ViewerLog::viewer);
    let (cameras, faults, lateness) = (part.cameras, script.faults, part.lateness);
    let mut run = Run { cameras, faults, lateness, ..Run::new(population, "bench") };
    let began = SystemTime::now() - clock::duration(run_state.now() - Time(0));
    let mut errors = cluster.close(&mut run, began)?;
    errors.extend(read_back::explain_losses(&run, part.failed_reads));
    let Part { viewers, load: driver_load, overdue, clock_error, .. } = part;
    let shares = drivers.gather_shares(population, &run, &viewers)?;
    Ok(Some(History { run, viewers, shares, driver_load, overdue, clock_error, errors }))
}

#[cfg(not(target_os = "linux"))]
fn start_programs<'a>(
    _: &Population,
    _: &str,
    _: &[panorelay_proto::member::Member],
) -> io::Result<Vec<part::Program<'a>>> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "only on Linux can programs play viewers"))
}

fn choose_start(asked: Option<SystemTime>) -> Time {
    let wait = |at: SystemTime| at.duration_since(SystemTime::now()).unwrap_or_default();
    clock::now() + asked.map_or(NOTICE, |at| TimeDelta::secs(wait(at).as_secs_f64()))
}

/// Plays the script to its end.
fn direct(
    run_state: &RunState,
    script: &mut Script,
    cluster: &mut ClusterUnderTest,
    mut watch: impl FnMut(Progress<'_>) -> ControlFlow<()>,
) -> io::Result<()> {
    while let Some(next) = script.deadline() {
        run_state.sleep_until(next.min(run_state.now() + WATCH_EVERY));
        script.play(run_state, cluster)?;
        let (now, watching) = (run_state.now(), run_state.watching());
        if watch(Progress { now, watching, faults: &script.faults }).is_break() {
            return Err(io::Error::new(io::ErrorKind::Interrupted, "interrupted"));
        }
    }
    Ok(())
}
