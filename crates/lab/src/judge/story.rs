//! One viewer in detail: the data for its plots, and a late turn described frame by frame.

use std::fmt::{self, Write};

use panorelay_proto::unit::Track;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::cause;
use super::pictures::Picture;
use super::setting::PreparedRun;
use super::sharpness::TURN_MARGIN_DB;
use super::stay::{Moment, Stay};
use super::turns::{self, Turn};
use crate::history::{ByteSeries, Received, Strain, ViewerHistory};
use crate::report::{RECEIVED_OVER, Sample, SampleFrame};

/// How long before a turn's clock starts its description begins. It ends [`AFTER`] after the
/// turn is sharp or given up.
const BEFORE: TimeDelta = TimeDelta::ms(600);
const AFTER: TimeDelta = TimeDelta::ms(100);
const LONGEST: TimeDelta = TimeDelta::ms(1200);
/// The character that stands for the base, and for each level.
const GRADES: [char; 4] = ['b', 'l', 'm', 'T'];

const LEGEND: &str = "\
One line for each displayed frame; ms count from the clock's start. ~ marks a fast head, * a sharp
focus, F a frozen picture, > the moment that made the turn late. Focus: tile, level (b for base, l, m, T)
and percent. Arrived since the line before: track, then each unit's frame less the displayed one,
with K and its kB for a keyframe. q is the link's queue in ms, if over 30; -N lost packets, !N overflowed.
";

/// What the report plots of a viewer.
pub fn sample(prepared: &PreparedRun, history: &ViewerHistory) -> Sample {
    let setting = prepared.setting(history);
    let stay = Stay::new(prepared, &setting, history);
    let frame = |picture: &Picture| {
        let moment = stay.between(picture.at, picture.until).first()?;
        Some(SampleFrame {
            period: [picture.at, picture.until],
            gaze_deg: stay.gaze(picture.at).map(|angle| f64::from(angle) / 100.0),
            grades: picture.grades.clone(),
            focus_grade: moment.grade,
            owed_grade: stay.grade_for(moment, stay.bar(moment, TURN_MARGIN_DB)).unwrap_or(3),
        })
    };
    let turns = turns::find(&stay, prepared.run.scenario.warm());
    let mut meter = ByteSeries::default();
    history.received.iter().for_each(|unit| meter.add(unit.at, unit.size as usize));
    let slots = (history.join.0..history.leave.0).step_by(RECEIVED_OVER.0 as usize).map(Time);
    Sample {
        received: slots.map(|at| (at, meter.rate(at, RECEIVED_OVER))).collect(),
        viewer: history.viewer,
        stay: [history.join, history.leave],
        link: history.link.clone(),
        estimates: history.estimates.clone(),
        frames: stay.pictures.iter().filter_map(frame).collect(),
        turns: turns.iter().map(|turn| (turn.at, turn.took)).collect(),
    }
}

/// The story of each of a viewer's late turns, or of its one turn nearest to `near`.
pub fn tell(
    prepared: &PreparedRun,
    history: &ViewerHistory,
    near: Option<Time>,
) -> Result<String, fmt::Error> {
    let setting = prepared.setting(history);
    let stay = Stay::new(prepared, &setting, history);
    let mut turns = turns::find(&stay, prepared.run.scenario.warm());
    let (viewer, count, rtt_ms) = (history.viewer, turns.len(), history.rtt.as_ms());
    match near {
        Some(at) => {
            turns = turns
                .iter()
                .copied()
                .min_by_key(|turn| (turn.at - at).0.abs())
                .into_iter()
                .collect()
        }
        None => turns.retain(Turn::is_late),
    }
    let mut text = format!("Viewer {viewer}: {count} turns, round trip {rtt_ms:.0} ms.\n{LEGEND}");
    for turn in &turns {
        tell_turn(&mut text, prepared, &stay, turn)?;
    }
    Ok(text)
}

fn tell_turn(text: &mut String, prepared: &PreparedRun, stay: &Stay, turn: &Turn) -> fmt::Result {
    let (at_s, owed) = (turn.at.0 as f64 / 1e6, GRADES[usize::from(turn.owed)]);
    write!(text, "\nTurn at {at_s:.3} s, owed {owed}, sharp after {:.0} ms", turn.took.as_ms())?;
    if turn.is_late() {
        write!(text, ": {}", cause::diagnose(prepared, stay, turn).meaning())?;
    }
    writeln!(text, "\n     ms    frame   link    est    q     yaw pitch  focus | arrived")?;
    let deciding = cause::deciding_moment(stay, turn).filter(|_| turn.is_late());
    let until = deciding.map_or(turn.at, |moment| moment.at).max(turn.at + turn.took.min(LONGEST));
    let mut since = turn.at - BEFORE;
    for moments in stay.between(since, until + AFTER).chunk_by(|a, b| a.picture == b.picture) {
        let deciding = deciding.filter(|moment| moment.picture == moments[0].picture);
        let moment = deciding.unwrap_or(&moments[0]);
        text.push(if deciding.is_some() { '>' } else { ' ' });
        tell_moment(text, stay, turn, moment)?;
        tell_arrivals(
            text,
            stay,
            [since, moment.at],
            moment.picture.map_or(0, |p| stay.pictures[p].frame),
        )?;
        since = moment.at;
    }
    Ok(())
}

fn tell_moment(text: &mut String, stay: &Stay, turn: &Turn, moment: &Moment) -> fmt::Result {
    let (at, history) = (moment.at, stay.history);
    let picture = moment.picture.map(|index| &stay.pictures[index]);
    let state = match picture {
        Some(picture) if picture.frozen => 'F',
        _ if stay.meets(moment, turn.bar) => '*',
        _ => ' ',
    };
    let estimate = history.estimates.iter().take_while(|(then, _)| *then <= at).last();
    let strain = history.strains.iter().find(|s| (s.at..s.at + Strain::SPAN).contains(&at));
    let [yaw, pitch] = stay.gaze(at).map(|angle| f64::from(angle) / 100.0);
    write!(
        text,
        "{:6.0} {}{state} {:5} {:6.1} {:6.1} {:4.0} {yaw:7.1} {pitch:5.1} ",
        (at - turn.at).as_ms(),
        if moment.fast { '~' } else { ' ' },
        picture.map_or(0, |picture| picture.frame),
        moment.link.as_mbps(),
        estimate.map_or(Rate::ZERO, |&(_, rate)| rate).as_mbps(),
        strain.map_or(0.0, |strain| strain.wait.as_ms()),
    )?;
    for &(tile, share) in &moment.sight.focus.0 {
        let grade = GRADES[picture.map_or(0, |picture| usize::from(picture.grades[tile]))];
        write!(text, " {tile}{grade}{:.0}", share * 100.0)?;
    }
    Ok(())
}

fn tell_arrivals(text: &mut String, stay: &Stay, [from, to]: [Time; 2], shown: u32) -> fmt::Result {
    let is_new = |at: Time| from < at && at <= to;
    let mut units: Vec<&Received> = stay.history.received.iter().filter(|u| is_new(u.at)).collect();
    units.sort_by_key(|unit| unit.track);
    write!(text, " | {} kB", units.iter().map(|unit| unit.size).sum::<u32>() / 1000)?;
    for strain in stay.history.strains.iter().filter(|strain| is_new(strain.at)) {
        for (mark, packets) in [('-', strain.lost), ('!', strain.overflowed)] {
            if packets > 0 {
                write!(text, " {mark}{packets}")?;
            }
        }
    }
    for units in units.chunk_by(|a, b| a.track == b.track) {
        match units[0].track.tile() {
            Some((tile, level)) => write!(text, " {}{}", tile.0, GRADES[1 + level.index()])?,
            None if units[0].track == Track::ORIGINAL => write!(text, " original")?,
            None => write!(text, " base")?,
        }
        for unit in units {
            write!(text, "{:+}", i64::from(unit.frame) - i64::from(shown))?;
            if unit.parent.is_none() {
                write!(text, "K{}", unit.size / 1000)?;
            }
        }
    }
    writeln!(text)
}
