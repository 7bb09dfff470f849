//! What the eye sees: stalls, judder, flicker, how much shows only the base, and the picture's age.

use panorelay_proto::units::{Time, TimeDelta};

use super::pictures::Picture;
use super::stay::Stay;
use super::tally::EyeTally;
use crate::report::NEVER_SHARP;

/// A picture counts as stalled for the time that it stays beyond this many frame intervals.
const STALL_FRAMES: f64 = 1.5;
/// Motion is even if a picture's age is within this much of every other's in the window before it.
const EVEN_WITHIN: TimeDelta = TimeDelta::ms(50);
const EVEN_OVER: TimeDelta = TimeDelta::ms(1000);
/// Playout gets this long after the first picture to settle, before evenness is judged.
const SETTLING: TimeDelta = TimeDelta::ms(2000);
/// A tile's drop to a lower level is no flicker if the link has fallen to this share of its recent
/// peak, and the tile then stays down.
const FALLEN_LINK: f64 = 0.9;
const FALLEN_OVER: TimeDelta = TimeDelta::ms(1500);
/// How long a tile must stay at its lower level for a fallen link to excuse the drop.
const STAYS_DOWN: TimeDelta = TimeDelta::ms(1000);

/// How much of a period a picture spent stalled.
pub fn stall(stay: &Stay, picture: &Picture, [from, until]: [Time; 2]) -> TimeDelta {
    let due = picture.at + stay.setting.camera.frame_interval() * STALL_FRAMES;
    (until.min(picture.until) - from.max(due)).max(TimeDelta::ZERO)
}

/// Whether the age of one of a stay's pictures is near that of all in the second before, unless
/// it is too early to say.
pub fn is_even(stay: &Stay, index: usize) -> Option<bool> {
    let picture = &stay.pictures[index];
    if picture.at < stay.pictures[0].at + SETTLING {
        return None;
    }
    let age = stay.age(picture)?;
    let before = stay.pictures[..index].iter().rev();
    let mut ages =
        before.take_while(|it| picture.at - it.at <= EVEN_OVER).flat_map(|it| stay.age(it));
    Some(ages.all(|other| (other - age).0.abs() <= EVEN_WITHIN.0))
}

/// The figures of one viewer, from `warm` and its first picture on, faults included.
pub fn tally(stay: &Stay, warm: Time) -> EyeTally {
    let mut eye = EyeTally::default();
    let (mut bare_us, mut flicker) = (0.0, 0.0);
    for moment in stay.between(warm, Time::NEVER) {
        let Some(index) = moment.picture else { continue };
        let tiled = moment.sight.viewport.at_least(1, &stay.pictures[index].grades);
        bare_us += f64::from(1.0 - tiled).max(0.0) * moment.span.0 as f64;
    }
    for (index, picture) in stay.pictures.iter().enumerate().filter(|(_, it)| it.until > warm) {
        let from = picture.at.max(warm);
        let us = (picture.until - from).0 as u64;
        eye.watched_us += us;
        eye.stall_us += stall(stay, picture, [warm, Time::NEVER]).0 as u64;
        let age = stay.net_age(picture).unwrap_or(NEVER_SHARP) + (from - picture.at);
        eye.age_ms_us += (age.0.max(0) as u64 + us / 2) * us / 1000;
        if stay.is_still(from) {
            eye.still_us += us;
            if picture.at >= warm && index > 0 {
                flicker += fallen_share(stay, index);
            }
        }
    }
    eye.bare_us = bare_us.round() as u64;
    eye.flicker_millionths = (flicker * 1e6).round() as u64;
    eye
}

/// The share of the viewport whose level fell in one of a stay's pictures, without excuse.
fn fallen_share(stay: &Stay, index: usize) -> f64 {
    let (before, picture) = (&stay.pictures[index - 1], &stay.pictures[index]);
    let rises_again = |tile: usize| {
        let steps = stay.pictures[index..].windows(2);
        let mut soon = steps.take_while(|pair| pair[1].at - picture.at <= STAYS_DOWN);
        soon.any(|pair| pair[1].grades[tile] > pair[0].grades[tile])
    };
    let mut fallen = 0.0;
    for &(tile, share) in &stay.setting.sights.at(stay.gaze(picture.at)).viewport.0 {
        let fell = picture.grades[tile] < before.grades[tile];
        if fell && (!link_has_fallen(stay, picture.at) || rises_again(tile)) {
            fallen += f64::from(share);
        }
    }
    fallen
}

fn link_has_fallen(stay: &Stay, at: Time) -> bool {
    let steps = &stay.history.link;
    let step_at = |at: Time| steps.partition_point(|&(from, _)| from <= at).saturating_sub(1);
    let (first, now) = (step_at(at - FALLEN_OVER), step_at(at));
    steps[first..now].iter().any(|&(_, rate)| steps[now].1 <= rate * FALLEN_LINK)
}
