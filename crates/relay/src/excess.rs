//! Whether a take is more than admission and the relays can answer for.
//!
//! A camera that the cluster has accepted, and that sends what it declared, is never in excess: its
//! viewers keep their base, and its recording goes on, whatever other calls need.

use panorelay_cc::filter::Selection;
use panorelay_proto::cache::{Cache, USUAL_BASE_RATE};
use panorelay_proto::call::Homes;
use panorelay_proto::member::Member;
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Reason, Refusal};

use crate::admission::base_reservation;
use crate::admission::params::params;

/// The most that all tracks of an ordinary take add up to: half as much again as 8K.
pub(super) const USUAL_TAKE_RATE: Rate = Rate::mbps(150.0);
/// A relay must carry so many of an unusual base: a third of it then feeds two other relays.
const LEAST_BASES: f64 = 6.0;
/// What sound may add to the base.
const SOUND_RATE: Rate = Rate::mbps(0.2);
/// A camera that keeps up this many times what was counted for it has misled admission.
const TOLERANCE: f64 = 1.5;

/// The most that a call gives up for other calls. Each step includes those before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stake {
    /// The tiles that it sends to other relays and does not record.
    #[default]
    Tiles,
    Recording,
    Base,
}

/// How much more than is counted for it really flows of a selection, where that is far more.
pub(super) fn uncounted(selection: Selection, cache: &Cache) -> Rate {
    let excess = |level, counted: Rate| match cache.mean_rate(level) {
        // The mean takes seconds to rise, and the recent rate swings with each keyframe.
        mean if mean > counted * TOLERANCE => cache.recent_rate(level) - counted,
        _ => Rate::ZERO,
    };
    let sound = if cache.take().sound { SOUND_RATE } else { Rate::ZERO };
    let base = selection.essentials.then(|| excess(None, base_reservation(cache) + sound));
    let levels = Level::ALL.into_iter().filter(|level| selection.levels[level.index()]);
    levels.map(|it| excess(Some(it), cache.take().level_rates[it.index()])).chain(base).sum()
}

/// Refuses a take that is far larger than 8K at its start, if the cluster could not carry it without
/// its largest relay. Later it would have to lose what it has been promised.
pub(super) fn afford(homes: &Homes, members: &[Member]) -> Result<(), Refusal> {
    let mut capacities: Vec<_> = members.iter().map(|member| member.capacity).collect();
    capacities.sort_unstable();
    let needed = egress_for_base(&homes.take).max(egress_for_recording(homes));
    match capacities.get(capacities.len().saturating_sub(2)) {
        Some(&capacity) if homes.epoch <= 1 && needed > capacity => {
            let (needed, has) = (needed.as_mbps().ceil(), capacity.as_mbps());
            let detail = format!("this take needs relays of {needed} Mbit/s, not {has}");
            Err(Refusal::new(Reason::Full, detail + ": lower its bitrate"))
        }
        _ => Ok(()),
    }
}

/// Whether a base is far above what was declared, or has been brought past [`afford`].
pub(super) fn base_stake(cache: &Cache, members: &[Member]) -> Stake {
    let is_excess = is_beyond(egress_for_base(cache.take()), members)
        || uncounted(Selection::BASE, cache) > Rate::ZERO;
    if is_excess { Stake::Base } else { Stake::Tiles }
}

/// The same of the tiles that are recorded.
pub(super) fn recording_stake(homes: &Homes, cache: &Cache, members: &[Member]) -> Stake {
    // Only their sum counts: on noise an encoder cannot get its lowest level small enough.
    let real: Rate = recorded_levels(homes).map(|level| cache.mean_rate(Some(level))).sum();
    let is_excess =
        is_beyond(egress_for_recording(homes), members) || real > recorded_rate(homes) * TOLERANCE;
    if is_excess { Stake::Recording } else { Stake::Tiles }
}

fn is_beyond(needed: Rate, members: &[Member]) -> bool {
    !members.is_empty() && members.iter().all(|member| member.capacity < needed)
}

fn recorded_levels(homes: &Homes) -> impl Iterator<Item = Level> {
    Level::ALL.into_iter().filter(|&level| homes.record.may_record(Track::of(Tile(0), level)))
}

fn recorded_rate(homes: &Homes) -> Rate {
    recorded_levels(homes).map(|level| homes.take.level_rates[level.index()]).sum()
}

fn egress_for_base(take: &Take) -> Rate {
    if take.base_rate > USUAL_BASE_RATE { take.base_rate * LEAST_BASES } else { Rate::ZERO }
}

fn egress_for_recording(homes: &Homes) -> Rate {
    let is_unusual = homes.take.full_rate() > USUAL_TAKE_RATE;
    if is_unusual { recorded_rate(homes) * params().committed_share.recip() } else { Rate::ZERO }
}
