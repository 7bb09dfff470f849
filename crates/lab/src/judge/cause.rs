//! Why a late turn was late.
//!
//! This is a diagnosis, and no figure depends on it. It takes the moment that made the turn late
//! and the largest tile of the focus that fell short then, and names the first cause that fits.

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::pictures::Picture;
use super::setting::{CROWDED_PERCENT, PreparedRun};
use super::stay::{Moment, Stay};
use super::turns::Turn;
use crate::history::Strain;
use crate::report::{Cause, IN_TIME};

/// How far before a late turn the link's state is looked at: about the age of what is on the
/// screen.
const RECENT: TimeDelta = TimeDelta::ms(400);
/// A viewer is still joining for this long after its first picture.
const JOINING: TimeDelta = TimeDelta::ms(1000);
/// A queueing delay this long takes most of the time that a unit has to arrive.
const LONG_WAIT: TimeDelta = TimeDelta::ms(100);
/// An estimate under this share of the true rate is to blame for what was not sent.
const LOW_ESTIMATE: f64 = 0.75;
/// A link is full if units took this share of it, since headers take the rest.
const FULL: f64 = 0.75;

/// The cause of a late turn.
pub fn diagnose(prepared: &PreparedRun, stay: &Stay, turn: &Turn) -> Cause {
    let Some(moment) = deciding_moment(stay, turn) else { return Cause::Prediction };
    let (at, setting) = (moment.at, stay.setting);
    let recent = stay.between(at - RECENT, at + TimeDelta(1));
    let link = recent.iter().map(|moment| moment.link).min().unwrap_or(moment.link);
    let strains = stay.history.strains.iter();
    let mut strains = strains.filter(|s| s.at + Strain::SPAN > at - RECENT && s.at <= at);
    let lost = strains.clone().any(|strain| strain.lost > 0);
    let picture = match moment.picture.map(|index| &stay.pictures[index]) {
        _ if prepared.excuses(&stay.faults, [turn.at, at]) => return Cause::Fault,
        Some(picture) if at >= stay.pictures[0].at + JOINING => picture,
        _ => return Cause::Joining,
    };
    if stay.grade_for(moment, turn.bar).is_none() {
        return Cause::NoLevel;
    }
    if !setting.fits(moment.sight.focus.0.len(), turn.owed, CROWDED_PERCENT, link) {
        return Cause::ThinLink;
    }
    if strains.any(|strain| strain.overflowed > 0 || strain.wait >= LONG_WAIT) {
        return Cause::Queue;
    }
    if prepared.is_overloaded(at) {
        return Cause::Overload;
    }
    let estimate =
        stay.history.estimates.iter().take_while(|(then, _)| *then <= at - IN_TIME).last();
    if estimate.is_some_and(|&(_, estimate)| estimate < link * LOW_ESTIMATE) {
        return Cause::Estimate;
    }
    tile_cause(stay, turn, moment, picture, lost)
}

/// The first moment past the limit that is slow and not sharp, or else the last one before.
pub fn deciding_moment<'a>(stay: &'a Stay, turn: &Turn) -> Option<&'a Moment<'a>> {
    let moments = stay.between(turn.at, turn.at + turn.took).iter();
    let mut soft = moments.filter(|moment| !moment.fast && !stay.meets(moment, turn.bar));
    soft.clone().find(|moment| moment.at >= turn.at + IN_TIME).or_else(|| soft.next_back())
}

/// The cause when the link and its estimate were good enough.
fn tile_cause(stay: &Stay, turn: &Turn, moment: &Moment, picture: &Picture, lost: bool) -> Cause {
    let (focus, at) = (&moment.sight.focus, moment.at);
    let short = focus.0.iter().filter(|&&(tile, _)| picture.grades[tile] < turn.owed);
    let Some(&(tile, _)) = short.max_by(|a, b| a.1.total_cmp(&b.1)) else {
        return if lost { Cause::Loss } else { Cause::HeldBack };
    };
    let recent = stay.between(at - RECENT, at);
    let grades = recent.iter().filter_map(|m| Some(&stay.pictures[m.picture?].grades));
    let was_sharp = grades.clone().any(|grades| grades[tile] >= turn.owed);
    let best = grades.filter_map(|grades| focus.tiles().map(|tile| grades[tile]).max()).max();
    if best.is_some_and(|best| (1..turn.owed).contains(&best)) {
        return Cause::Level;
    }
    let owed_levels = &Level::ALL[usize::from(turn.owed) - 1..];
    let overtaken = owed_levels.iter().any(|&level| {
        let track = Track::of(Tile(tile as u8), level);
        let held = |ahead| stay.chains.get(picture.take, track, picture.frame + ahead);
        (0..3).any(|ahead| held(ahead).came <= picture.at && held(0).ready > picture.at)
    });
    let in_focus = |moment: &&Moment| moment.sight.focus.tiles().any(|other| other == tile);
    let entered = recent.iter().rev().take_while(in_focus).last().map_or(at, |moment| moment.at);
    let full = was_full(stay, [at - IN_TIME, at], moment.link);
    match () {
        () if overtaken && lost => Cause::Loss,
        () if full && best > Some(turn.owed) => Cause::HighLevel,
        () if full => Cause::ChainBytes,
        () if was_sharp && lost => Cause::Loss,
        () if !was_sharp && at - entered < IN_TIME + IN_TIME + stay.history.rtt => {
            Cause::Prediction
        }
        () => Cause::HeldBack,
    }
}

/// Whether the units that came in a period filled the link.
fn was_full(stay: &Stay, [from, until]: [Time; 2], link: Rate) -> bool {
    let received = &stay.history.received;
    let units = received[received.partition_point(|unit| unit.at < from)..].iter();
    let bytes: usize = units.take_while(|unit| unit.at < until).map(|u| u.size as usize).sum();
    Rate::of(bytes, until - from) >= link * FULL
}
