//! Keeps a relay from starting more feeds than it can carry the bases of.
//!
//! Admission keeps room for a viewer only for a moment, and its ticket lasts much longer. So tickets
//! that were collected one by one can all be used at once, and must then not cost others their base,
//! nor the room that they have a [claim](super::claim) to.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::context::ShardState;
use super::seat::Rank;
use crate::admission::params::params;
use crate::admission::threshold;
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

/// Whether it carries more than any relay is given but by a failure.
pub(super) fn is_overfull(shard: &ShardState) -> bool {
    bases(shard) > shard.config.member.capacity * params().overfull_share
}

/// Whether one more `base` would not fit, even in the room of those behind its `rank`.
pub(super) fn lacks_room(rank: Rank, base: Rate, of_call: Rate, shard: &ShardState) -> bool {
    bases(shard) + base - limit(shard) > shard.summary.ranking.behind(rank)
        && !is_small(of_call, shard)
}

/// Notes how full the relay is, now and with the standbys of any one edge.
pub(super) fn review(now: Time, shard: &mut ShardState) {
    let (bases, capacity) = (bases(shard), shard.config.member.capacity);
    if bases + shard.summary.reserved > limit(shard) {
        shard.crowded_at = now;
    }
    if bases + shard.summary.reserved > capacity * params().overfull_share {
        shard.tight_at = now;
    }
    let margin = params().overfull_share / params().committed_share;
    if bases > capacity * (threshold(&shard.members, Rate::ZERO) * margin) {
        shard.filled_at = now;
    }
}

/// Counts one more `base` for the shard and for its call, unless there is no room. What those
/// behind its `rank` have is room too.
pub(super) fn start(
    (now, rank): (Time, Rank),
    base: Rate,
    of_call: &mut Rate,
    shard: &mut ShardState,
) -> bool {
    if lacks_room(rank, base, *of_call, shard) {
        return false;
    }
    if lacks_room(Rank::Unclaimed, base, *of_call, shard) {
        shard.reclaims_until = now + PROBATION;
    }
    *of_call += base;
    shard.bases += base;
    true
}

/// Stops counting a feed whose room is claimed by those ahead of it, or that `started` lately, if
/// shards have together started more than fit.
pub(super) fn stop(
    (now, started, rank): (Time, Time, Rank),
    base: Rate,
    of_call: &mut Rate,
    shard: &mut ShardState,
) -> bool {
    let is_reclaiming = shard.summary.is_reclaiming || now < shard.reclaims_until;
    let behind = shard.summary.ranking.behind(rank);
    let is_overshoot = now - started < PROBATION
        && bases(shard) - behind > shard.config.member.capacity * egress_params().paced_share;
    // The feeds that have started since the summary may be behind it.
    let is_reclaimed = is_reclaiming
        && rank != Rank::Firm
        && shard.summary.bases.iter().copied().sum::<Rate>() - behind > limit(shard);
    let is_excess = (is_overshoot || is_reclaimed) && !is_small(*of_call, shard);
    if is_excess {
        *of_call -= base;
        shard.bases -= base;
    }
    is_excess
}
