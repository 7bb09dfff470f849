//! Viewers that are other programs, such as browsers, each behind a [`Gateway`] of its own.
//!
//! A program reads its [`Assignment`] as a line of JSON, and prints a line once it is ready. It then reads
//! the run's start in milliseconds since 1970, plays its part, and prints what it has [`Seen`].

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::SystemTime;

use panorelay_proto::member::Member;
use panorelay_proto::unit::{Frame, Level, TakeId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::part::Part;
use super::run_state::{Program, RunState};
use crate::actor::call_name;
use crate::gateway::Gateway;
use crate::head::Sensor;
use crate::history::{Note, Received, ViewerLog};
use crate::population::{Population, stream};
use crate::scenario::Delay;

/// What one viewer is to do. Times are microseconds of the run.
#[derive(Serialize)]
struct Assignment {
    viewer: usize,
    /// The URL of a relay's page.
    relay: String,
    call: String,
    join: Time,
    leave: Time,
    fov_deg: [f32; 2],
    decoders: Option<usize>,
    max_mbps: Option<f64>,
    delay: Delay,
    /// Each sample of the head: its time, before which it must not be used, its yaw and its pitch.
    gaze: Vec<(Time, f32, f32)>,
}

impl Assignment {
    fn new(population: &Population, viewer: usize, members: &[Member]) -> Self {
        let crate::population::Viewer { call, join, leave, .. } = population.viewers[viewer];
        let (cohort, head) = (population.cohort(viewer), population.head(viewer));
        let noise = stream(population.scenario.seed, "sensor", viewer as u64);
        let mut sensor = Sensor::new(cohort.head.noise_deg, noise);
        let step = TimeDelta::secs(cohort.gaze_hz.recip()).0 as usize;
        let gaze = (join.0..leave.0).step_by(step).map(Time).map(|at| {
            let gaze = sensor.sample(head.gaze(at));
            (at, gaze.yaw_deg, gaze.pitch_deg)
        });
        let entry = &members[viewer % members.len()];
        Self {
            viewer,
            relay: format!(
                "http://{}:{}",
                entry.host,
                entry.web.as_ref().map_or(80, |it| it.http_port)
            ),
            call: call_name(call).into(),
            join,
            leave,
            fov_deg: population.fov_deg(viewer),
            decoders: cohort.decoders,
            max_mbps: population.budget(viewer).map(Rate::as_mbps),
            delay: cohort.delay,
            gaze: gaze.collect(),
        }
    }
}

type LevelNumbers = Vec<Option<usize>>;

/// What happened to one viewer. Each list is in order of time.
#[derive(Deserialize)]
struct Seen {
    notes: Vec<(Time, Note)>,
    received: Vec<Received>,
    /// Each picture, with the number of each tile's level, unless it is the camera's own.
    shown: Vec<(Time, TakeId, Frame, Option<LevelNumbers>)>,
    estimates: Vec<(Time, Rate)>,
}

impl Seen {
    fn enter_into(self, log: &mut ViewerLog) {
        self.notes.into_iter().for_each(|(at, note)| log.note(at, note));
        self.received.into_iter().for_each(|unit| log.add_received(unit));
        self.estimates.into_iter().for_each(|(at, rate)| log.estimated(at, rate));
        for (at, take, frame, levels) in self.shown {
            let Some(levels) = levels else {
                log.shown_original(at, take, frame);
                continue;
            };
            let levels: Vec<_> =
                levels.into_iter().map(|it| Level::ALL.get(it?).copied()).collect();
            log.shown(at, take, frame, &levels);
        }
    }
}

/// Runs a shell command for every viewer, and waits until all are ready.
pub(super) fn start_programs<'a>(
    population: &'a Population,
    command: &str,
    members: &[Member],
) -> io::Result<Vec<Program<'a>>> {
    if population.viewers.len() > Gateway::MAX || !population.shared_links.is_empty() {
        let most = Gateway::MAX;
        let limit = format!("programs can play at most {most} viewers, on links of their own");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, limit));
    }
    let start = |viewer| {
        let gateway = Gateway::open(viewer)?;
        let mut shell = Command::new("sh");
        shell.args(["-c", command]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = gateway.inside(|| shell.spawn())?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        Ok(ExternalViewer { viewer, gateway, child, output })
    };
    let mut all = (0..population.viewers.len()).map(start).collect::<io::Result<Vec<_>>>()?;
    all.iter_mut().try_for_each(|it| it.tell(&Assignment::new(population, it.viewer, members)))?;
    all.iter_mut().try_for_each(|it| it.read_line().map(drop))?;
    let program = |it: ExternalViewer| -> Program { Box::new(|state| it.run(population, state)) };
    Ok(all.into_iter().map(program).collect())
}

/// One program that is running.
struct ExternalViewer {
    viewer: usize,
    gateway: Gateway,
    child: Child,
    output: BufReader<ChildStdout>,
}

impl ExternalViewer {
    /// Carries the viewer's packets until the run ends, and returns its history.
    fn run(mut self, population: &Population, run_state: &RunState) -> io::Result<Part> {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?;
        self.tell(&(since_1970.as_secs_f64() * 1e3 - (run_state.now() - Time(0)).as_ms()))?;
        run_state.sleep_until(Time(0));
        let (mut log, end) = (ViewerLog::new(population, self.viewer), population.scenario.end());
        let clock = || Some(run_state.now()).filter(|&now| now < end && !run_state.is_abandoned());
        let link = population.link(self.viewer);
        let lateness = self.gateway.run(link, clock, |at, fate| log.shaped(at, fate))?;
        if !run_state.is_abandoned() {
            serde_json::from_str::<Seen>(&self.read_line()?)?.enter_into(&mut log);
        }
        Ok(Part { viewers: vec![log], lateness, ..Part::default() })
    }

    fn tell(&mut self, value: &impl Serialize) -> io::Result<()> {
        let line = serde_json::to_string(value)? + "\n";
        let input = self.child.stdin.as_mut().expect("it is piped");
        input.write_all(line.as_bytes()).map_err(|_| self.ended_early())
    }

    fn read_line(&mut self) -> io::Result<String> {
        (&mut self.output).lines().next().unwrap_or_else(|| Err(self.ended_early()))
    }

    fn ended_early(&self) -> io::Error {
        io::Error::other(format!("the program of viewer {} ended early", self.viewer))
    }
}

/// Waiting closes the program's input, which tells it to end.
impl Drop for ExternalViewer {
    fn drop(&mut self) {
        _ = self.child.wait();
    }
}
