//! When one viewer's join, turns and recoveries ended, and at which relay.
//!
//! With this module's log at `trace`, each viewer that is judged gets a line of JSON. `scripts/phases.py`
//! sorts those by machine. No figure of the report depends on them.

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Time, TimeDelta};
use serde::Serialize;

use super::setting::{PreparedRun, follows};
use super::standby::wait_for_standby;
use super::stay::Stay;
use super::turns::{self, Turn};
use crate::history::Note;
use crate::report::NEVER_SHARP;

/// Times are milliseconds of the run, and spans are milliseconds.
#[derive(Debug, PartialEq, Serialize)]
pub struct Milestones {
    pub viewer: usize,
    pub rtt: i64,
    /// When it asked to join, was admitted, had its first unit and showed its first picture.
    pub join: [Option<i64>; 4],
    /// Its edge at that picture.
    pub edge: Option<usize>,
    pub turns: Vec<TurnStages>,
    /// One for each moment at which faults struck.
    pub recoveries: Vec<Recovery>,
}

/// When a turn's clock started, how much later the last unit came that made it sharp, its turn-to-sharp,
/// its edge, and whether it was a storm's. That unit may have come before the turn ended.
#[derive(Debug, PartialEq, Serialize)]
pub struct TurnStages(pub i64, pub Option<i64>, pub i64, pub Option<usize>, pub bool);

#[derive(Debug, PartialEq, Serialize)]
pub struct Recovery {
    pub at: i64,
    /// The edge that the viewer had then, and the one that it had once it had two relays again.
    pub edges: [Option<usize>; 2],
    /// Its longest gap between pictures, in the period that guards excuse.
    pub gap: i64,
    /// How long it was without a second relay, if it lost one.
    pub standby: Option<i64>,
}

/// Faults that begin within this long of each other, as a zone's do, count as one.
const TOGETHER: TimeDelta = TimeDelta::ms(100);

pub fn log(prepared: &PreparedRun, stay: &Stay) {
    tracing::trace!("{}", serde_json::to_string(&find(prepared, stay)).unwrap_or_default());
}

pub fn find(prepared: &PreparedRun, stay: &Stay) -> Milestones {
    let (history, first) = (stay.history, stay.pictures.first().map(|picture| picture.at));
    let first_unit = history.received.first().map(|unit| unit.at);
    let stages = |turn: &Turn| {
        let came = last_unit(stay, turn).map(|at| ms(at) - ms(turn.at));
        TurnStages(ms(turn.at), came, turn.took.0 / 1000, edge(stay, turn.at), turn.storm)
    };
    let together = prepared.run.faults.chunk_by(|a, b| b.at - a.at < TOGETHER);
    let recoveries = together.map(|faults| {
        let at = faults[0].at;
        let pictures = stay.pictures.iter().filter(|it| follows(&faults[0], [it.at, it.until]));
        let wait = faults.iter().filter_map(|fault| wait_for_standby(history, fault)).max();
        Recovery {
            at: ms(at),
            edges: [at, at + wait.unwrap_or_default()].map(|at| edge(stay, at)),
            gap: pictures.map(|it| ms(it.until) - ms(it.at)).max().unwrap_or(0),
            standby: wait.map(|wait| wait.0 / 1000),
        }
    });
    Milestones {
        viewer: history.viewer,
        rtt: history.rtt.0 / 1000,
        join: [Some(history.join), stay.admitted, first_unit, first].map(|at| at.map(ms)),
        edge: first.and_then(|at| edge(stay, at)),
        turns: turns::find(stay, prepared.run.scenario.warm()).iter().map(stages).collect(),
        recoveries: recoveries.collect(),
    }
}

fn ms(at: Time) -> i64 {
    at.0 / 1000
}

fn edge(stay: &Stay, at: Time) -> Option<usize> {
    let before = stay.history.notes.iter().take_while(|it| it.0 <= at);
    before.filter_map(|it| if let Note::Relay(relay) = it.1 { Some(relay) } else { None }).last()
}

/// When the focus's tiles were all there, in the picture with which a turn became sharp.
fn last_unit(stay: &Stay, turn: &Turn) -> Option<Time> {
    let moment = stay.between(turn.at + turn.took, Time::NEVER).first();
    let moment = moment.filter(|_| turn.took < NEVER_SHARP)?;
    let picture = &stay.pictures[moment.picture?];
    let ready = moment.sight.focus.tiles().filter_map(|tile| {
        let level = Level::ALL[usize::from(picture.grades[tile].checked_sub(1)?)];
        Some(stay.chains.get(picture.take, Track::of(Tile(tile as u8), level), picture.frame).ready)
    });
    ready.filter(|&at| at <= picture.at).max()
}
