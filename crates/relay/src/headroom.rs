//! Keeps a relay from starting more feeds than it can carry the bases of.
//!
//! Admission keeps room for a viewer only for a moment, and its ticket lasts much longer. So tickets
//! that were collected one by one can all be used at once, and must then not cost others their base,
//! nor the room that they have a [claim](super::claim) to.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::context::ShardState;
use super::egress::Summary;
use crate::admission::params::params;
use crate::params::egress::params as egress_params;

/// Within this time every shard has heard of the feeds that the others have started.
pub(super) const PROBATION: TimeDelta = TimeDelta::ms(500);

/// The bases that the relay sends, with this shard's as they are now.
fn bases(shard: &ShardState) -> Rate {
    let others = shard.summary.bases.iter().enumerate().filter(|&(it, _)| it != shard.config.shard);
    others.map(|(_, &bases)| bases).sum::<Rate>() + shard.bases
}

/// A call that takes this little of a shard is never held back, so that its viewers can still fail
/// over to a relay that another call has filled.
fn is_small(of_call: Rate, shard: &ShardState) -> bool {
    let member = &shard.config.member;
    of_call * (member.ports.len() as f64) < member.capacity * (1.0 - params().takeover_share)
}

/// Admission never fills a relay beyond this, even with another lost.
fn limit(shard: &ShardState) -> Rate {
    shard.config.member.capacity * params().takeover_share
}

/// Notes if there is no room for its feeds together with the standbys of some edge.
pub(super) fn review(now: Time, shard: &mut ShardState) {
    if bases(shard) + shard.summary.reserved > limit(shard) {
        shard.crowded_at = now;
    }
}

/// Counts one more `base` for the shard and for its call, unless there is no room. If it `may_displace`
/// them, what others have borrowed is room too.
pub(super) fn start(
    (now, may_displace): (Time, bool),
    base: Rate,
    of_call: &mut Rate,
    shard: &mut ShardState,
) -> bool {
    let excess = bases(shard) + base - limit(shard);
    if excess > Rate::ZERO && !is_small(*of_call, shard) {
        if !may_displace || excess > shard.summary.borrowed {
            return false;
        }
        shard.reclaims_until = now + PROBATION;
    }
    *of_call += base;
    shard.bases += base;
    true
}

/// Stops counting a feed that has borrowed room which is now claimed, or that `started` lately, if
/// shards have together started more than fit.
pub(super) fn stop(
    (now, started, has_claim): (Time, Time, bool),
    base: Rate,
    of_call: &mut Rate,
    shard: &mut ShardState,
) -> bool {
    let Summary { borrowed, is_reclaiming, .. } = *shard.summary;
    let is_reclaiming = is_reclaiming || now < shard.reclaims_until;
    let ahead = bases(shard) - if has_claim { borrowed } else { Rate::ZERO };
    let is_overshoot = now - started < PROBATION
        && ahead > shard.config.member.capacity * egress_params().paced_share;
    let is_reclaimed = !has_claim && is_reclaiming && ahead > limit(shard);
    let is_excess = (is_overshoot || is_reclaimed) && !is_small(*of_call, shard);
    if is_excess {
        *of_call -= base;
        shard.bases -= base;
    }
    is_excess
}
