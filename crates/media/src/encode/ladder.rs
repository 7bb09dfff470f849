//! The bitrate ladder: how the uplink is divided among the base and the levels.

use panorelay_proto::unit::Level;
use panorelay_proto::units::Rate;

use super::params::params;
use crate::Codec;

/// The base never takes more than this share of the uplink, so that tiles have room.
const MAX_BASE_SHARE: f64 = 0.25;
/// A level that is being sent stays until it has this much less than it needed to start.
const HYSTERESIS: f64 = 0.8;
/// Plain tiles get all that is due to them once their level leaves so many quantiser steps unspent.
const AMPLE_SPARE_QP: f64 = 2.0;

/// The whole sphere's bitrate for the base and then each level, lowest first. A level that is left
/// out has 0.
pub(crate) type Ladder = [Rate; 4];

/// The ladder that fits `available`, given the `nominal` one and the one in force `before`.
///
/// Levels are filled from the lowest up, so that viewers on thin links lose nothing to an uplink that
/// cannot serve those on wide ones.
pub(crate) fn fit(nominal: Ladder, available: Rate, before: Ladder) -> Ladder {
    let step = params().level_step;
    let mut ladder = [Rate::ZERO; 4];
    ladder[0] = nominal[0].min(available * MAX_BASE_SHARE).max(nominal[0] * MAX_BASE_SHARE);
    let mut left = available - ladder[0];
    for level in 1..ladder.len() {
        let margin = if before[level] > Rate::ZERO { HYSTERESIS } else { 1.0 };
        if left < ladder[level - 1] * (step * margin) {
            if level > 1 {
                ladder[level - 1] = (ladder[level - 1] + left).min(nominal[level - 1] * step);
            }
            break;
        }
        ladder[level] = nominal[level].min(left);
        left -= ladder[level];
    }
    ladder
}

/// The finest quantiser of the base or a level. The highest level that is sent has the finest of all.
pub(crate) fn min_qp(ladder: &Ladder, rung: usize, codec: Codec) -> f64 {
    let levels_above = ladder[rung + 1..].iter().filter(|&&rate| rung > 0 && rate > Rate::ZERO);
    finest_qp(codec) + params().level_qp * levels_above.count() as f64
}

/// The share of some tiles' bytes that their keyframes should have. The highest level that is sent may be
/// recorded, and so spends less on viewers who turn.
pub(crate) fn keyframe_share(ladder: &Ladder, level: Level, is_polar: bool) -> f64 {
    let [.., top] = *ladder;
    match level {
        _ if is_polar || level == Level::Low => params().least_keyframe_share,
        Level::Middle if top > Rate::ZERO => params().middle_keyframe_share,
        _ => params().keyframe_share,
    }
}

/// How much finer than its level's `qp` a tile is quantised, if the views that it is in ask for
/// `view_offset` steps coarser, and its `plainness` is so much from 0 to 1.
///
/// The level may leave `spare_qp` steps' worth of its bitrate unspent. No tile is made coarser to save
/// that, and only that pays for plainness: taken from other tiles, it loses.
pub(crate) fn finer_qp(
    qp: f64,
    spare_qp: f64,
    view_offset: f64,
    plainness: f64,
    codec: Codec,
) -> f64 {
    let room = qp - finest_qp(codec);
    let plain = params().plain_share * plainness * room * (spare_qp / AMPLE_SPARE_QP).min(1.0);
    let coarser = (view_offset - spare_qp).max(view_offset.min(0.0));
    (plain - coarser).min(room)
}

fn finest_qp(codec: Codec) -> f64 {
    if codec == Codec::Av1 { params().av1_min_qp } else { params().min_qp }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOMINAL: Ladder = [Rate::mbps(0.2), Rate::mbps(5.0), Rate::mbps(15.0), Rate::mbps(45.0)];

    #[test]
    fn more_uplink_never_lowers_the_best_level_and_is_never_exceeded() {
        let mut best = Rate::ZERO;
        for available in (1..800).map(|tenths| Rate(tenths * 100_000)) {
            let ladder = fit(NOMINAL, available, [Rate::ZERO; 4]);
            assert!(ladder.into_iter().sum::<Rate>() <= available, "{available:?}: {ladder:?}");
            let highest = ladder.into_iter().max().unwrap();
            assert!(highest >= best, "{available:?}: {ladder:?}");
            best = highest;
        }
        assert_eq!(fit(NOMINAL, Rate::UNLIMITED, NOMINAL), NOMINAL);
    }

    #[test]
    fn a_level_at_the_edge_neither_starts_nor_stops() {
        let off = fit(NOMINAL, Rate::mbps(12.0), [Rate::ZERO; 4]);
        let on = fit(NOMINAL, Rate::mbps(12.0), NOMINAL);
        assert_eq!((off[2], on[2]), (Rate::ZERO, Rate::mbps(6.8)));
    }
}
