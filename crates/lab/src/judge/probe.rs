//! Prints the facts from which `scripts/turn_time.py` works out where a turn's time goes.

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::{Time, TimeDelta};
use serde_json::json;

use super::cause;
use super::pictures::{Grade, Picture};
use super::setting::PreparedRun;
use super::sharpness::Bar;
use super::stay::{Moment, Stay};
use super::turns::Turn;
use crate::report::IN_TIME;

/// What a viewer held so long before its head slowed was not sent for that turn.
const BEFORE: TimeDelta = TimeDelta::ms(300);

pub fn print(prepared: &PreparedRun, stay: &Stay, turn: &Turn) {
    let moment_at = |at: Time| stay.between(at, Time::NEVER).first();
    let focus = |moment: &Moment| json!({ "at": moment.at, "focus": moment.sight.focus.0 });
    let mut slow = stay.between(turn.at, turn.at + IN_TIME + TimeDelta(1)).iter();
    let fact = json!({
        "viewer": stay.history.viewer,
        "at": turn.at,
        "took": turn.took,
        "storm": turn.storm,
        "owed": turn.owed,
        "was_sharp": slow.any(|it| stay.meets(it, turn.bar)),
        "cause": turn.is_late().then(|| cause::diagnose(prepared, stay, turn)),
        "sharp": moment_at(turn.at + turn.took).filter(|_| turn.took.0 < 3_000_000).map(focus),
        "deciding": cause::deciding_moment(stay, turn).map(focus),
        "least_bytes": moment_at(turn.at + IN_TIME).and_then(|it| least_bytes(stay, turn, it)),
    });
    eprintln!("T {fact}");
}

/// The fewest bytes of chains that would have made a moment sharp.
fn least_bytes(stay: &Stay, turn: &Turn, moment: &Moment) -> Option<u32> {
    let (picture, Bar::Rival { rate, margin_db }) = (&stay.pictures[moment.picture?], turn.bar)
    else {
        return None;
    };
    let mut focus = moment.sight.focus.0.clone();
    focus.sort_by(|a, b| b.1.total_cmp(&a.1));
    focus.truncate(5);
    let least_db = stay.least_db(picture, rate, margin_db);
    let lacking = |tile, grade| lacking(stay, picture, tile, grade, turn.at - BEFORE);
    let (mut grades, mut least) = (picture.grades.clone(), None);
    for choice in 0..1 << (2 * focus.len()) {
        let mut bytes = 0;
        for (place, &(tile, _)) in focus.iter().enumerate() {
            grades[tile] = (choice >> (2 * place) & 3) as Grade;
            bytes += lacking(tile, grades[tile]);
        }
        if least.is_none_or(|least| bytes < least) && stay.score(picture, &grades) >= least_db {
            least = Some(bytes);
        }
    }
    least
}

fn lacking(stay: &Stay, picture: &Picture, tile: usize, grade: Grade, at: Time) -> u32 {
    let Some(level) = grade.checked_sub(1) else { return 0 };
    let track = Track::of(Tile(tile as u8), Level::ALL[usize::from(level)]);
    let (mut next, mut bytes) = (Some(picture.frame), 0);
    while let Some(frame) = next.filter(|&it| stay.chains.get(picture.take, track, it).came > at) {
        let Some(made) = stay.camera.unit(picture.take, UnitId { track, frame }) else { break };
        (next, bytes) = (made.parent(frame), bytes + made.1);
    }
    bytes
}
